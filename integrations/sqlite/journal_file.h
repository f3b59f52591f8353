#pragma once

#include "sqlite/database_file.h"

namespace pagepool::sqlite {

// The rollback journal of `database`, which SQLite closes after it.
class JournalFile final : public OpenFile {
 public:
  // `full_path` is SQLite's own copy, which outlives the object.
  JournalFile(DatabaseFile& database, const char* full_path, int open_flags);
  ~JournalFile() override { database_.set_journal(nullptr); }

  void require_usable_connection() override { database_.require_usable_connection(); }
  void require_decided_writes() override { database_.require_decided_writes(); }
  std::size_t read_bytes(std::uint64_t offset_bytes, std::span<std::byte> destination) override;
  void write_bytes(std::uint64_t offset_bytes, std::span<const std::byte> source) override;
  void set_size(std::uint64_t size_bytes) override;

 private:
  void abandon_changes() noexcept override { database_.abort_joint_commit(); }
  void finish_super_journal_record(std::uint64_t magic_offset);
  void store_journal_magic(std::uint64_t magic_offset);

  DatabaseFile& database_;
  const char* full_path_;
  bool is_read_only_;
};

}  // namespace pagepool::sqlite
