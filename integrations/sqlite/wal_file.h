#pragma once

#include <optional>

#include "sqlite/database_file.h"

namespace pagepool::sqlite {

// The write-ahead log of `database`, which SQLite closes after it. A transaction's frames are
// stored when its commit frame is complete, whatever PRAGMA synchronous says, because other
// connections read them as soon as SQLite has updated the WAL index. With commit=deferred, that
// write returns before it is durable, and only a sync waits for the disk.
class WalFile final : public OpenFile {
 public:
  WalFile(DatabaseFile& database, std::string volume_name);
  ~WalFile() override { database_.set_wal(nullptr); }

  // Nothing may fail between the preparation of a commit and SQLite's update of the index.
  void require_usable_connection() override {
    if (!database_.has_prepared_commit()) database_.require_usable_connection();
  }
  void require_decided_writes() override { database_.require_decided_writes(); }
  std::size_t read_bytes(std::uint64_t offset_bytes, std::span<std::byte> destination) override;
  void write_bytes(std::uint64_t offset_bytes, std::span<const std::byte> source) override;
  void report_failed_read() noexcept override { database_.report_failed_read(); }
  std::uint64_t get_size() override;
  void set_size(std::uint64_t size_bytes) override;
  void sync_file() override;

 private:
  // Returns the contents with the size that other connections have given them.
  [[nodiscard]] VolumeFile& get_current_contents();
  void prepare_spill() override { commits_.require_durable_writes(); }
  void abandon_changes() noexcept override;
  void complete_checksums(std::uint64_t checksum_offset, std::span<std::byte> last_checksum);
  void store_commit();

  DatabaseFile& database_;
  DeferredCommits& commits_;
  bool is_first_commit_ = false;  // Since this connection wrote the WAL header.
  bool has_bound_volume_ = false;
  std::optional<std::uint64_t> commit_frame_offset_;      // Of the last commit frame written.
  std::optional<std::uint64_t> missing_checksum_offset_;  // Of the first frame without one.
  std::uint64_t last_write_offset_ = 0;
};

}  // namespace pagepool::sqlite
