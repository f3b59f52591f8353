#include "pool/volume_table.h"

#include "base/check.h"
#include "base/checksum.h"

namespace pagepool {
namespace {

constexpr std::size_t kMaxCachedNameCount = 4096;

std::uint32_t hash_name(std::string_view name) {
  return compute_crc32c(std::as_bytes(std::span(name)));
}

// A caller that must survive a failure calls SharedState::extend_volumes() first.
void require_volume_slot(const SharedState& shared, std::uint32_t index) {
  const Status status = shared.extend_volumes(index);
  PAGEPOOL_CHECK(status, "volume_index={}: {}", index, status.error().message);
}

}  // namespace

bool may_version_have_recurred(const SharedState& shared, const PageCondition& condition) {
  if (condition.version != kUnwrittenLsn) return false;
  const VolumeSlot& slot = shared.volumes[get_volume_index(condition.key.volume_id)];
  const std::size_t capacity = slot.truncated_sizes.size();
  for (std::uint64_t position = condition.truncation_count;; ++position) {
    const std::uint64_t count = slot.truncation_count.load();
    if (count - condition.truncation_count >= capacity) return true;  // A size is overwritten.
    if (position == count) return false;
    if (slot.truncated_sizes[position % capacity].load() <= condition.key.page_number) return true;
  }
}

VolumeTable::Snapshot VolumeTable::read_slot(std::uint32_t index) const {
  const VolumeSlot& slot = shared_.volumes[index];
  while (true) {
    const std::uint32_t name_version = slot.name_version.load();
    const VolumeStatus status = slot.status.load();
    VolumeName name;
    copy_shared_bytes(&name, &slot.names[name_version % 2], sizeof(name));
    if (slot.name_version.load_after_copy() == name_version) {
      return {{status.id, status.page_count, std::string(name.get_text())}, name_version};
    }
  }
}

std::optional<VolumeStatus> VolumeTable::find_volume(std::string_view name) {
  if (const auto cached = cached_names_.find(name); cached != cached_names_.end()) {
    const auto [volume_id, name_version] = cached->second;
    const VolumeSlot& slot = shared_.volumes[get_volume_index(volume_id)];
    const VolumeStatus status = slot.status.load();
    if (status.id == volume_id && slot.name_version.load() == name_version) return status;
    cached_names_.erase(cached);
  }
  const std::uint32_t hash = hash_name(name);
  const auto has_hash = [&](std::uint32_t index) {
    const VolumeNameHashes& hashes = shared_.volume_name_hashes[index];
    return hashes[0].load() == hash || hashes[1].load() == hash;
  };
  for (const Atomic<std::uint32_t>& element : get_bucket(hash)) {
    const std::uint32_t hint = element.load();
    if (hint == 0 || !has_hash(hint - 1)) continue;
    if (const auto volume = match_slot(hint - 1, name)) return volume;
  }
  const std::uint32_t volume_count = shared_.header->used_volume_count.load();
  for (std::uint32_t index = 0; index < volume_count; ++index) {
    if (!has_hash(index)) continue;
    if (const auto volume = match_slot(index, name)) return volume;
  }
  return std::nullopt;
}

// Returns the volume at `index`, and caches its name, if it is called `name`.
std::optional<VolumeStatus> VolumeTable::match_slot(std::uint32_t index, std::string_view name) {
  const auto [volume, name_version] = read_slot(index);
  if (volume.id == 0 || volume.name != name) return std::nullopt;
  if (cached_names_.size() == kMaxCachedNameCount) cached_names_.clear();
  cached_names_.emplace(name, CachedName{volume.id, name_version});
  return VolumeStatus{volume.id, volume.page_count};
}

VolumeNameBucket& VolumeTable::get_bucket(std::uint32_t hash) const {
  // A CRC is linear, so its low bits alone spread numbered names unevenly.
  const std::uint32_t mixed_hash = hash * 0x9e3779b9U;
  return shared_.volume_name_buckets[mixed_hash * shared_.volume_name_buckets.size() >> 32];
}

void VolumeTable::add_name_hint(std::uint32_t index, std::uint32_t hash) {
  VolumeNameBucket& bucket = get_bucket(hash);
  for (const Atomic<std::uint32_t>& element : bucket) {
    if (element.load() == index + 1) return;
  }
  for (Atomic<std::uint32_t>& element : bucket) {
    const VolumeInfo volume =
        element.load() == 0 ? VolumeInfo() : read_slot(element.load() - 1).volume;
    if (volume.id == 0 || &get_bucket(hash_name(volume.name)) != &bucket) {
      return element.store(index + 1);
    }
  }
}

std::optional<VolumeInfo> VolumeTable::get_volume(VolumeId volume_id) const {
  const std::uint32_t index = get_volume_index(volume_id);
  if (volume_id == 0 || index >= shared_.header->used_volume_count.load()) return std::nullopt;
  VolumeInfo volume = read_slot(index).volume;
  if (volume.id != volume_id) return std::nullopt;
  return volume;
}

std::vector<VolumeInfo> VolumeTable::list_volumes(std::uint32_t first_index,
                                                  std::uint32_t end_index) const {
  std::vector<VolumeInfo> volumes;
  end_index = std::min(end_index, shared_.header->used_volume_count.load());
  for (std::uint32_t index = first_index; index < end_index; ++index) {
    VolumeInfo volume = read_slot(index).volume;
    if (volume.id != 0) volumes.push_back(std::move(volume));
  }
  return volumes;
}

VolumeRecord VolumeTable::load_record(std::uint32_t index) const {
  const VolumeSlot& slot = shared_.volumes[index];
  const VolumeInfo volume = read_slot(index).volume;
  return {slot.last_id.load(),     volume.id != 0 ? VolumeState::kLive : VolumeState::kFree,
          volume.page_count,       slot.sequence.load(),
          VolumeName(volume.name), volume.page_count};
}

void VolumeTable::publish_record(const VolumeRecord& record, WalWriterView view) {
  const std::uint32_t index = get_volume_index(record.id);
  require_volume_slot(shared_, index);
  VolumeSlot& slot = shared_.volumes[index];
  slot.last_id.store(record.id, view);
  slot.sequence.store(record.sequence, view);
  if (!record.is_live()) return remove_volume(record.id, view);
  if (slot.status.load().id != record.id)
    slot.creation_count.store(slot.creation_count.load() + 1, view);
  publish_volume({record.id, record.page_count, std::string(record.name.get_text())}, view);
  if (!record.frees_space()) return;
  // A successor may count the truncation again, which affects only the pages that it removed.
  const std::uint64_t count = slot.truncation_count.load();
  slot.truncated_sizes[count % slot.truncated_sizes.size()].store(record.page_count, view);
  slot.truncation_count.store(count + 1, view);
}

void VolumeTable::publish_volume(const VolumeInfo& volume, WalWriterView view) {
  const std::uint32_t index = get_volume_index(volume.id);
  require_volume_slot(shared_, index);
  VolumeSlot& slot = shared_.volumes[index];
  const std::uint32_t name_version = slot.name_version.load();
  if (slot.names[name_version % 2].get_text() != volume.name) {
    const VolumeName name(volume.name);
    copy_shared_bytes(&slot.names[(name_version + 1) % 2], &name, sizeof(name));
    shared_.volume_name_hashes[index][(name_version + 1) % 2].store(hash_name(volume.name), view);
    slot.name_version.store(name_version + 1, view);
  }
  add_name_hint(index, hash_name(volume.name));
  slot.status.store({volume.id, volume.page_count}, view);
}

void VolumeTable::remove_volume(VolumeId volume_id, WalWriterView view) {
  shared_.volumes[get_volume_index(volume_id)].status.store({}, view);
}

}  // namespace pagepool
