#pragma once

#include <span>
#include <string>

#include "sqlite/sqlite_error.h"
#include "sqlite/volume_file.h"

namespace pagepool::sqlite {

// The behavior of one sqlite3_file. An int result is a SQLite result code; failures also throw.
class OpenFile {
 public:
  OpenFile(ThreadHandle handle, std::string volume_name)
      : handle_(std::move(handle)),
        contents_(handle_, std::move(volume_name), [this] { prepare_spill(); }) {}
  OpenFile(const OpenFile&) = delete;
  OpenFile& operator=(const OpenFile&) = delete;
  virtual ~OpenFile() = default;

  // Throws if the connection may no longer access its files. It precedes each read and change.
  virtual void require_usable_connection() {}
  // Throws if what the connection has read may be outdated. It precedes each change.
  virtual void require_decided_writes() {}

  // Calls `change`. If that fails, SQLite gives up the transaction or the checkpoint, but with
  // locking_mode=EXCLUSIVE it makes no call that says so.
  template <typename Function>
  void run_change(Function change) {
    try {
      require_usable_connection();
      require_decided_writes();
      change();
    } catch (const std::exception&) {
      abandon_changes();
      throw;
    }
  }

  // Returns how many bytes precede the end of the file, and zeroes the rest of `destination`.
  virtual std::size_t read_bytes(std::uint64_t offset_bytes, std::span<std::byte> destination) {
    return contents_.read_bytes(offset_bytes, destination);
  }
  virtual void write_bytes(std::uint64_t offset_bytes, std::span<const std::byte> source) = 0;
  virtual std::uint64_t get_size() { return contents_.get_size(); }
  virtual void set_size(std::uint64_t size_bytes) { contents_.set_size(size_bytes); }
  virtual void sync_file() {}
  // For xDeviceCharacteristics, which is the last call of each rollback from a journal.
  virtual void finish_playback() noexcept {}
  virtual void report_failed_read() noexcept {}
  virtual int control_file(int /*opcode*/, void* /*argument*/) { return SQLITE_NOTFOUND; }

  [[nodiscard]] ThreadHandle& get_handle() { return handle_; }
  [[nodiscard]] VolumeFile& get_contents() { return contents_; }

 private:
  // Called before the changes are flushed because they have outgrown one write.
  virtual void prepare_spill() {}
  // Keeps a later flush from storing the changes of a failed transaction.
  virtual void abandon_changes() noexcept {}

  ThreadHandle handle_;
  VolumeFile contents_;
};

}  // namespace pagepool::sqlite
