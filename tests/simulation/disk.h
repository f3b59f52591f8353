#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "platform/file.h"
#include "platform/host_witness.h"
#include "simulation/descriptors.h"

// The fault model: a sector is written whole or not at all. A power loss keeps any subset of the
// unsynced sectors, size changes and directory changes. A failed write stores any subset of its
// sectors. A failed sync discards any subset of the file's unsynced sectors; see also WriteCache.
namespace pagepool::simulation {

inline constexpr const char* kStateDirectory = "/state";
inline constexpr const char* kWitnessCopyPath = "/state/witness";

class Inode;
struct OpenFile;

// Receives the offset and the bytes of each write of the wal_writer at its submission.
using WriteObserver = std::function<void(std::uint64_t, std::span<const std::byte>)>;

// The cache of a disk on which a sync of one file makes the sectors of every file durable.
struct WriteCache {
  std::vector<std::weak_ptr<Inode>> unsynced_inodes;
  // Called if a sync fails. `is_reported` if the wal_writer learns that before its next sync ends.
  std::function<void(bool is_reported)> observe_failure = [](bool) {};
};

class Inode : public std::enable_shared_from_this<Inode> {
 public:
  [[nodiscard]] std::uint64_t get_size() const { return contents_.size(); }
  [[nodiscard]] std::span<const std::byte> get_contents() const { return contents_; }
  void set_size(std::uint64_t size_bytes) { contents_.resize(size_bytes); }
  // Returns what a power loss leaves if it discards every unsynced sector.
  [[nodiscard]] std::vector<std::byte> read_durable_bytes(std::uint64_t offset_bytes,
                                                          std::size_t size_bytes) const;

  // These return a byte count or a negated errno value, and may inject a failure.
  std::int64_t read_bytes(std::uint64_t offset_bytes, std::span<std::byte> buffer) const;
  std::int64_t write_bytes(std::uint64_t offset_bytes, std::span<const std::byte> buffer);
  std::int64_t sync_data(const Process& process, bool is_reported_to_wal_writer = false);

  void lose_power();

  bool rejects_writes = false;
  bool rejects_syncs = false;
  bool is_directory = false;
  std::vector<const OpenFile*> open_files;
  WriteObserver observe_submitted_write;    // May be empty.
  std::shared_ptr<WriteCache> write_cache;  // Null if a sync covers only its own file.
  // By a failed sync of another file of `write_cache`. The commit path and the store tolerate that.
  bool is_discarded_by_any_sync = false;
  // Slots share their file with the checkpointer. --wal-verification off accepts that a failed sync
  // of another process loses a write, so such a sync discards nothing of this file.
  bool has_unverified_slots = false;

 private:
  void settle_sectors(double keep_probability);

  std::vector<std::byte> contents_;
  std::uint64_t durable_size_bytes_ = 0;
  std::map<std::uint64_t, std::vector<std::byte>> durable_sectors_;  // Of each unsynced sector.
};

// An open file description. Asynchronous I/O keeps it, and so its locks, alive.
struct OpenFile final : KernelObject {
  OpenFile(std::shared_ptr<Inode> opened_inode, int open_flags)
      : inode(std::move(opened_inode)), flags(open_flags) {
    inode->open_files.push_back(this);
  }
  ~OpenFile() override { std::erase(inode->open_files, this); }

  [[nodiscard]] bool has_conflicting_lock(File::LockMode mode, std::uint32_t lock_index) const;

  std::shared_ptr<Inode> inode;
  int flags;
  std::string path;  // At the time of the open.
  std::map<std::uint32_t, File::LockMode> locks;
  bool is_opened_as_child = false;  // As a PageFetcher opens a volume file, and the sweep does not.
};

struct Disk {
  [[nodiscard]] static Disk create_empty();  // Of a random kind.
  // Shares no inode with this disk.
  [[nodiscard]] Disk copy_after_power_loss() const;

  [[nodiscard]] std::shared_ptr<Inode> create_inode(const std::string& path) const;
  void sync_directory(const std::string& directory_path);
  void lose_power();

  std::map<std::string, std::shared_ptr<Inode>> entries;
  std::map<std::string, std::shared_ptr<Inode>> durable_entries;
  std::map<std::string, std::string> renamed_paths;  // Both names of a rename persist, or neither.
  // If not zero, the volume files take one asynchronous write after another, each in this time.
  Duration volume_write_time{};
  TimePoint volume_idle_time;
  std::shared_ptr<WriteCache> write_cache;  // Null if a sync covers only its own file.

  bool has_state_disk = false;     // kStateDirectory is then outside `write_cache`.
  TimePoint state_stall_end_time;  // I/O in kStateDirectory waits until then.
  std::string witness_id;          // HostWitnessKey::instance_id of the host's only witness.
  bool rejects_witness_creation = false;
  WriteObserver observe_witness_write;
  std::function<void(Inode&)> observe_new_store_file;      // May be empty.
  std::function<HostWitnessRecord()> read_mapped_witness;  // Empty after a power loss.

 private:
  void persist_entries(const std::function<bool(const std::string&)>& should_persist);
};

Disk& get_disk(std::size_t host_index = get_scheduler().get_host_index());
[[nodiscard]] std::string get_parent_path(const std::string& path);
[[nodiscard]] inline bool is_store_path(const std::string& path) {
  return path.find("/store.") != std::string::npos;
}
[[nodiscard]] Duration draw_io_latency();
[[nodiscard]] Duration draw_io_latency(const OpenFile& file);

}  // namespace pagepool::simulation
