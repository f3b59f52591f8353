#pragma once

#include <span>
#include <string>

#include "sqlite/database_lock.h"
#include "sqlite/sqlite_error.h"
#include "sqlite/volume_file.h"

// A transaction that fits in one write of the pool is atomic by itself, so its rollback journal
// never leaves private memory and its commit is one durable round trip. A journal gets a volume
// only before a part of its transaction is stored, and loses it when the transaction ends.
//
// Invariant: the stored database is a committed state, or the stored journal restores one.

namespace pagepool::sqlite {

// The behavior of one sqlite3_file. An int result is a SQLite result code; failures also throw.
class OpenFile {
 public:
  OpenFile(ThreadHandle handle, std::string volume_name);
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  virtual ~OpenFile() = default;

  // Returns how many bytes precede the end of the file, and zeroes the rest of `destination`.
  virtual std::size_t read_bytes(std::uint64_t offset_bytes, std::span<std::byte> destination) {
    return contents_.read_bytes(offset_bytes, destination);
  }
  virtual void write_bytes(std::uint64_t offset_bytes, std::span<const std::byte> source) = 0;
  virtual std::uint64_t get_size() { return contents_.get_size(); }
  virtual void set_size(std::uint64_t size_bytes) { contents_.set_size(size_bytes); }
  virtual void sync_file() {}
  virtual int control_file(int /*opcode*/, void* /*argument*/) { return SQLITE_NOTFOUND; }

  [[nodiscard]] ThreadHandle& get_handle() { return handle_; }

 protected:
  [[nodiscard]] VolumeFile& get_contents() { return contents_; }

 private:
  // Called before the changes are flushed because they have outgrown one write.
  virtual void prepare_spill() {}

  ThreadHandle handle_;
  VolumeFile contents_;
};

class DatabaseFile final : public OpenFile {
 public:
  DatabaseFile(ThreadHandle handle, const std::string& volume_name, bool may_create);

  std::size_t read_bytes(std::uint64_t offset_bytes, std::span<std::byte> destination) override;
  void write_bytes(std::uint64_t offset_bytes, std::span<const std::byte> source) override;
  std::uint64_t get_size() override;
  void sync_file() override;
  int control_file(int opcode, void* argument) override;

  [[nodiscard]] bool raise_lock(int level);
  void lower_lock(int level);
  [[nodiscard]] bool is_reserved() { return lock_.is_reserved(); }

  void set_journal(VolumeFile* journal) { journal_ = journal; }

 private:
  [[nodiscard]] std::uint32_t open_volume(const std::string& volume_name, bool may_create);
  void prepare_spill() override;
  void refresh_unless_locked();

  DatabaseLock lock_;
  std::string journal_name_;
  VolumeFile* journal_ = nullptr;
  bool is_in_atomic_write_ = false;
};

// The rollback journal of `database`, which SQLite closes after it.
class JournalFile final : public OpenFile {
 public:
  JournalFile(DatabaseFile& database, std::string volume_name, int open_flags);
  ~JournalFile() override { database_.set_journal(nullptr); }

  std::size_t read_bytes(std::uint64_t offset_bytes, std::span<std::byte> destination) override;
  void write_bytes(std::uint64_t offset_bytes, std::span<const std::byte> source) override;
  void set_size(std::uint64_t size_bytes) override;

 private:
  void finish_super_journal_record(std::uint64_t magic_offset);

  DatabaseFile& database_;
  bool is_read_only_;
};

// The list of the journals of a transaction that changes several databases.
class SuperJournalFile final : public OpenFile {
 public:
  using OpenFile::OpenFile;

  void write_bytes(std::uint64_t offset_bytes, std::span<const std::byte> source) override;
  void sync_file() override { get_contents().flush_changes(); }
};

}  // namespace pagepool::sqlite
