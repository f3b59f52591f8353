#include "simulation/disk.h"

#include <algorithm>
#include <cerrno>

namespace pagepool::simulation {
namespace {

constexpr std::uint64_t kSectorSizeBytes = 512;

bool draw_io_failure() {
  Scheduler& scheduler = get_scheduler();
  const bool has_failed = scheduler.draw_boolean(scheduler.fault_rates.io_failure_probability);
  if (has_failed) ++scheduler.counters["I/O failures"];
  return has_failed;
}

}  // namespace

Duration draw_io_latency() {
  Scheduler& scheduler = get_scheduler();
  if (!scheduler.draw_boolean(scheduler.fault_rates.slow_io_probability)) {
    return scheduler.draw_duration(2us, 300us);
  }
  ++scheduler.counters["slow I/O requests"];
  return scheduler.draw_duration(2ms, 3s);
}

Duration draw_io_latency(const OpenFile& file) {
  const TimePoint start_time =
      file.path.starts_with(kStateDirectory) ? get_disk().state_stall_end_time : TimePoint();
  return std::max(start_time, get_time()) - get_time() + draw_io_latency();
}

std::vector<std::byte> Inode::read_durable_bytes(std::uint64_t offset_bytes,
                                                 std::size_t size_bytes) const {
  const std::span<const std::byte> cached_bytes = get_contents().subspan(offset_bytes, size_bytes);
  std::vector<std::byte> bytes(cached_bytes.begin(), cached_bytes.end());
  for (auto sector = durable_sectors_.lower_bound(offset_bytes);
       sector != durable_sectors_.end() && sector->first < offset_bytes + size_bytes; ++sector) {
    const std::size_t index = sector->first - offset_bytes;
    std::copy_n(sector->second.data(), std::min(sector->second.size(), size_bytes - index),
                &bytes[index]);
  }
  return bytes;
}

std::int64_t Inode::read_bytes(std::uint64_t offset_bytes, std::span<std::byte> buffer) const {
  if (get_scheduler().fault_rates.fails_reads && draw_io_failure()) return -EIO;
  if (offset_bytes >= get_size()) return 0;
  const std::uint64_t byte_count = std::min(buffer.size(), get_size() - offset_bytes);
  std::copy_n(&contents_[offset_bytes], byte_count, buffer.data());
  return static_cast<std::int64_t>(byte_count);
}

std::int64_t Inode::write_bytes(std::uint64_t offset_bytes, std::span<const std::byte> buffer) {
  const bool has_failed = rejects_writes || draw_io_failure();
  const std::uint64_t end_bytes = offset_bytes + buffer.size();
  set_size(std::max(get_size(), end_bytes));
  if (write_cache && durable_sectors_.empty())
    write_cache->unsynced_inodes.push_back(weak_from_this());
  for (std::uint64_t position = offset_bytes; position < end_bytes;) {
    const std::uint64_t sector_start = round_down(position, kSectorSizeBytes);
    const std::uint64_t sector_end = std::min(sector_start + kSectorSizeBytes, get_size());
    const std::uint64_t byte_count = std::min(sector_end, end_bytes) - position;
    if (!has_failed || get_scheduler().draw_boolean(0.5)) {
      durable_sectors_.try_emplace(sector_start, contents_.data() + sector_start,
                                   contents_.data() + sector_end);
      std::copy_n(&buffer[position - offset_bytes], byte_count, &contents_[position]);
    }
    position += byte_count;
  }
  return has_failed ? -EIO : static_cast<std::int64_t>(buffer.size());
}

void Inode::settle_sectors(double keep_probability) {
  for (const auto& [offset_bytes, durable_bytes] : durable_sectors_) {
    if (offset_bytes >= get_size() || get_scheduler().draw_boolean(keep_probability)) continue;
    std::copy_n(durable_bytes.data(), std::min(durable_bytes.size(), get_size() - offset_bytes),
                &contents_[offset_bytes]);
  }
  durable_sectors_.clear();
}

std::int64_t Inode::sync_data(const Process& process, bool is_reported_to_wal_writer) {
  const bool has_failed = rejects_syncs || draw_io_failure();
  if (write_cache) {
    std::erase_if(write_cache->unsynced_inodes, [&](const std::weak_ptr<Inode>& reference) {
      const std::shared_ptr<Inode> inode = reference.lock();
      if (!inode) return true;
      if (!has_failed) inode->durable_sectors_.clear();
      if (inode->is_discarded_by_any_sync) inode->settle_sectors(0.5);
      return inode->durable_sectors_.empty();
    });
    if (has_failed) write_cache->observe_failure(is_reported_to_wal_writer);
  }
  if (has_failed) {
    if (!has_unverified_slots || process.name == "wal_writer") settle_sectors(0.5);
    return -EIO;
  }
  durable_sectors_.clear();
  durable_size_bytes_ = get_size();
  return 0;
}

void Inode::lose_power() {
  settle_sectors(get_scheduler().draw_element({0.0, 0.5, 0.95, 1.0}));
  if (get_scheduler().draw_boolean(0.5)) set_size(durable_size_bytes_);
  durable_size_bytes_ = get_size();
}

bool OpenFile::has_conflicting_lock(File::LockMode mode, std::uint32_t lock_index) const {
  return std::any_of(
      inode->open_files.begin(), inode->open_files.end(), [&](const OpenFile* other) {
        const auto lock = other->locks.find(lock_index);
        return other != this && lock != other->locks.end() &&
               (mode == File::LockMode::kExclusive || lock->second == File::LockMode::kExclusive);
      });
}

std::string get_parent_path(const std::string& path) { return path.substr(0, path.rfind('/')); }

void Disk::persist_entries(const std::function<bool(const std::string&)>& should_persist) {
  std::erase_if(durable_entries, [&](const auto& entry) {
    return !entries.contains(entry.first) && should_persist(entry.first);
  });
  for (const auto& [path, inode] : entries) {
    if (should_persist(path)) durable_entries[path] = inode;
  }
}

std::shared_ptr<Inode> Disk::create_inode(const std::string& path) const {
  auto inode = std::make_shared<Inode>();
  if (!has_state_disk || !path.starts_with(kStateDirectory)) inode->write_cache = write_cache;
  if (is_store_path(path) && observe_new_store_file) observe_new_store_file(*inode);
  return inode;
}

void Disk::sync_directory(const std::string& directory_path) {
  persist_entries([&](const std::string& path) { return get_parent_path(path) == directory_path; });
}

void Disk::lose_power() {
  std::map<std::string, bool> decisions;
  persist_entries([&](const std::string& path) {
    const std::string& new_path = renamed_paths.contains(path) ? renamed_paths[path] : path;
    return decisions.try_emplace(new_path, get_scheduler().draw_boolean(0.5)).first->second;
  });
  entries.clear();
  for (const auto& [path, inode] : durable_entries) {  // A directory sorts before its entries.
    if (!get_parent_path(path).empty() && !entries.contains(get_parent_path(path))) continue;
    entries[path] = inode;
    inode->lose_power();
  }
  durable_entries = entries;
  read_mapped_witness = nullptr;
  rejects_witness_creation = false;
}

Disk Disk::create_empty() {
  Disk disk;
  if (get_scheduler().draw_boolean(0.6)) disk.write_cache = std::make_shared<WriteCache>();
  disk.has_state_disk = get_scheduler().draw_boolean(0.3);
  for (const char* path : {"", kStateDirectory}) {
    disk.entries[path] = std::make_shared<Inode>();
    disk.entries[path]->is_directory = true;
  }
  disk.sync_directory("");
  return disk;
}

Disk Disk::copy_after_power_loss() const {
  Disk disk = *this;
  disk.observe_new_store_file = nullptr;
  if (write_cache) disk.write_cache = std::make_shared<WriteCache>();
  std::map<const Inode*, std::shared_ptr<Inode>> copies;
  for (auto* directory : {&disk.entries, &disk.durable_entries}) {
    for (auto& [path, inode] : *directory) {
      std::shared_ptr<Inode>& copy = copies[inode.get()];
      if (!copy) copy = std::make_shared<Inode>(*inode);
      copy->open_files.clear();
      copy->observe_submitted_write = nullptr;
      copy->rejects_writes = copy->rejects_syncs = false;
      if (copy->write_cache) copy->write_cache = disk.write_cache;
      inode = copy;
    }
  }
  disk.lose_power();
  return disk;
}

Disk& get_disk(std::size_t host_index) {
  static std::array<Disk, kHostCount> disks;
  return disks.at(host_index);
}

}  // namespace pagepool::simulation
