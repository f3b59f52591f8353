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
#include "simulation/descriptors.h"

// The fault model: a sector is written whole or not at all. A power loss keeps any subset of the
// unsynced sectors, size changes and directory changes. A failed write stores any subset of its
// sectors. A failed sync discards any subset of the file's unsynced sectors.
namespace pagepool::simulation {

struct OpenFile;

class Inode {
 public:
  [[nodiscard]] std::uint64_t get_size() const { return contents_.size(); }
  [[nodiscard]] std::span<const std::byte> get_contents() const { return contents_; }
  void set_size(std::uint64_t size_bytes) { contents_.resize(size_bytes); }

  // These return a byte count or a negated errno value, and may inject a failure.
  std::int64_t read_bytes(std::uint64_t offset_bytes, std::span<std::byte> buffer) const;
  std::int64_t write_bytes(std::uint64_t offset_bytes, std::span<const std::byte> buffer);
  std::int64_t sync_data();

  void lose_power();

  bool rejects_writes = false;
  bool rejects_syncs = false;
  bool is_directory = false;
  std::vector<const OpenFile*> open_files;
  // If set, it receives the offset and the bytes of each asynchronous write at its submission.
  std::function<void(std::uint64_t, std::span<const std::byte>)> observe_submitted_write;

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
  [[nodiscard]] static Disk create_empty();
  // Shares no inode with this disk.
  [[nodiscard]] Disk copy_after_power_loss() const;

  void sync_directory(const std::string& directory_path);
  void lose_power();

  std::map<std::string, std::shared_ptr<Inode>> entries;
  std::map<std::string, std::shared_ptr<Inode>> durable_entries;
  std::map<std::string, std::string> renamed_paths;  // Both names of a rename persist, or neither.
  // If not zero, the volume files take one asynchronous write after another, each in this time.
  Duration volume_write_time{};
  TimePoint volume_idle_time;

 private:
  void persist_entries(const std::function<bool(const std::string&)>& should_persist);
};

Disk& get_disk(std::size_t host_index = get_scheduler().get_host_index());
[[nodiscard]] std::string get_parent_path(const std::string& path);
[[nodiscard]] Duration draw_io_latency();

}  // namespace pagepool::simulation
