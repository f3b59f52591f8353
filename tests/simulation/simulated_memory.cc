#include "simulation/simulated_memory.h"

#include <sys/mman.h>

#include <algorithm>
#include <cerrno>
#include <set>

#include "platform/aligned_buffer.h"
#include "platform/atomic.h"
#include "platform/memory_file.h"
#include "simulation/descriptors.h"

namespace pagepool {

using simulation::get_scheduler;
using simulation::Process;

namespace {

// It disappears with its last attachment.
struct Segment {
  // A simulated chunk is a few pages, and the control segment several huge pages.
  [[nodiscard]] bool is_chunk() const { return size_bytes < kHugePageSizeBytes; }

  SegmentIdentity identity;
  std::uint64_t size_bytes;
  std::uint64_t file_offset_bytes;
  std::vector<bool> populated_blocks = std::vector<bool>(size_bytes / kBlockSizeBytes);
  // Released, and then allocated again by an access through the mapping of a stopped instance.
  std::set<std::size_t> refaulted_blocks = {};
};

struct SegmentAttachment {
  [[nodiscard]] std::size_t get_block_index(const void* address) const {
    return (static_cast<const std::byte*>(address) - first_byte) / kBlockSizeBytes;
  }

  const std::byte* first_byte;
  std::shared_ptr<Segment> segment;
  std::vector<bool> accessible_blocks = std::vector<bool>(segment->populated_blocks.size(), true);
};

struct MemoryFile final : simulation::KernelObject {
  int real_descriptor = ::memfd_create("simulation", 0);
  std::uint64_t size_bytes = 0;
};

std::vector<std::weak_ptr<Segment>> segments_by_id;
std::map<const void*, SegmentAttachment> segment_attachments;  // By the address after their end.
// By pid, and then by address.
std::map<int, std::map<std::byte*, std::size_t>> reservation_sizes;
std::set<const void*> stopped_reservations;

// All segments are ranges of one real file.
int get_segment_file() {
  static const int kDescriptor = ::memfd_create("simulation", 0);
  static const int kResult = ::ftruncate(kDescriptor, kTiB);
  SIMULATION_REQUIRE(kResult == 0, "cannot create a memory file");
  return kDescriptor;
}

SegmentAttachment* find_attachment(const void* address) {
  const auto entry = segment_attachments.upper_bound(address);
  const bool is_found = entry != segment_attachments.end() && entry->second.first_byte <= address;
  return is_found ? &entry->second : nullptr;
}

SegmentAttachment* find_chunk_attachment(const void* address) {
  SegmentAttachment* attachment = find_attachment(address);
  return attachment != nullptr && attachment->segment->is_chunk() ? attachment : nullptr;
}

// Calls `visit_block(attachment, block_index)` for each block of `range` that belongs to a chunk.
template <typename Visitor>
void visit_chunk_blocks(std::span<std::byte> range, const Visitor& visit_block) {
  if (range.size() >= kHugePageSizeBytes) return;
  for (std::size_t offset_bytes = 0; offset_bytes < range.size(); offset_bytes += kBlockSizeBytes) {
    if (SegmentAttachment* attachment = find_chunk_attachment(&range[offset_bytes])) {
      visit_block(*attachment, attachment->get_block_index(&range[offset_bytes]));
    }
  }
}

void remove_attachments(std::span<std::byte> range) {
  segment_attachments.erase(segment_attachments.upper_bound(range.data()),
                            segment_attachments.upper_bound(range.data() + range.size()));
}

std::byte* map_addresses(void* address, std::size_t size_bytes, int descriptor = -1,
                         std::uint64_t offset_bytes = 0) {
  const int flags = (descriptor < 0 ? MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE : MAP_SHARED) |
                    (address != nullptr ? MAP_FIXED : 0);
  address = ::mmap(address, size_bytes, descriptor < 0 ? PROT_NONE : PROT_READ | PROT_WRITE, flags,
                   descriptor, static_cast<off_t>(offset_bytes));
  SIMULATION_REQUIRE(address != MAP_FAILED, "cannot map {} bytes: errno={}", size_bytes, errno);
  return static_cast<std::byte*>(address);
}

void map_segment(const std::shared_ptr<Segment>& segment, std::span<std::byte> range) {
  SIMULATION_REQUIRE(range.size() == segment->size_bytes, "segment {} does not have {} bytes",
                     segment->identity.id, range.size());
  map_addresses(range.data(), range.size(), get_segment_file(), segment->file_offset_bytes);
  segment_attachments.insert_or_assign(range.data() + range.size(),
                                       SegmentAttachment{range.data(), segment});
}

void release_reservations(const Process& process) {
  for (const auto& [address, size_bytes] : reservation_sizes[process.pid]) {
    remove_attachments({address, size_bytes});
    // The checks read an instance's state through its supervisor's mapping, also after its exit.
    if (process.parent != nullptr) ::munmap(address, size_bytes);
  }
}

void check_access(const void* address) {
  const SegmentAttachment* attachment = find_chunk_attachment(address);
  if (attachment == nullptr) return;
  const Process& process = get_scheduler().get_current_process();
  const std::size_t index = attachment->get_block_index(address);
  SIMULATION_REQUIRE(attachment->accessible_blocks[index],
                     "{} {} accessed a frame beyond its mapping", process.name, process.pid);
  if (attachment->segment->populated_blocks[index]) return;
  const auto& reservations = reservation_sizes[process.pid];
  const void* reservation =
      std::prev(reservations.upper_bound(static_cast<std::byte*>(const_cast<void*>(address))))
          ->first;
  SIMULATION_REQUIRE(process.parent == nullptr && stopped_reservations.contains(reservation),
                     "{} {} accessed a frame that is released", process.name, process.pid);
  attachment->segment->refaulted_blocks.insert(index);
  ++get_scheduler().counters["refaulted blocks"];
}

// As in the kernel, the call holds the segments, so a concurrent unmap does not affect it.
void set_populated(std::span<std::byte> range, bool is_populated) {
  std::vector<std::pair<std::shared_ptr<Segment>, std::size_t>> blocks;
  visit_chunk_blocks(range, [&](const SegmentAttachment& attachment, std::size_t index) {
    blocks.emplace_back(attachment.segment, index);
  });
  get_scheduler().run_unreferenced_call([&] {
    using namespace std::chrono_literals;
    sleep_for(get_scheduler().draw_duration(1us, 5ms));
    if (!is_populated) ::madvise(range.data(), range.size(), MADV_REMOVE);
    for (const auto& [segment, index] : std::exchange(blocks, {})) {
      segment->populated_blocks[index] = is_populated;
      segment->refaulted_blocks.erase(index);
    }
  });
}

bool draw_memory_failure() {
  if (get_scheduler().get_current_process().is_restarting) return false;
  return get_scheduler().draw_boolean(get_scheduler().fault_rates.memory_failure_probability);
}

}  // namespace

simulation::MemoryLocation simulation::locate_memory(const void* address) {
  const SegmentAttachment* attachment = find_attachment(address);
  if (attachment == nullptr) return {-1, reinterpret_cast<std::uintptr_t>(address)};
  return {attachment->segment->identity.id,
          static_cast<const std::byte*>(address) - attachment->first_byte};
}

bool simulation::is_chunk_populated(SegmentIdentity chunk, std::uint64_t offset_bytes) {
  const std::shared_ptr<Segment> segment = segments_by_id.at(chunk.id).lock();
  return segment && segment->identity == chunk &&
         segment->populated_blocks[offset_bytes / kBlockSizeBytes];
}

std::vector<SegmentIdentity> simulation::list_populated_chunks() {
  std::vector<SegmentIdentity> chunks;
  for (const auto& [end_address, attachment] : segment_attachments) {
    const Segment& segment = *attachment.segment;
    if (std::ranges::count(segment.populated_blocks, true) != 0) chunks.push_back(segment.identity);
  }
  return chunks;
}

bool simulation::has_refaulted_blocks() {
  return std::ranges::any_of(segment_attachments, [](const auto& entry) {
    return !entry.second.segment->refaulted_blocks.empty();
  });
}

std::shared_ptr<void> simulation::detach_all_segments() {
  const auto attachments = std::make_shared<std::vector<SegmentAttachment>>();
  for (const auto& [address, size_bytes] :
       reservation_sizes[get_scheduler().get_current_process().pid]) {
    for (auto entry = segment_attachments.upper_bound(address);
         entry != segment_attachments.upper_bound(address + size_bytes); ++entry) {
      attachments->push_back(entry->second);
    }
    remove_attachments({address, size_bytes});
  }
  return attachments;
}

void simulation::mark_mappings_as_stopped() {
  for (const auto& [pid, sizes] : reservation_sizes) {
    if (get_scheduler().get_thread(pid).process->host_index != get_scheduler().get_host_index())
      continue;
    for (const auto& [address, size_bytes] : sizes) stopped_reservations.insert(address);
  }
}

// Copies in two halves, so that a missing validation shows as a torn page.
void copy_shared_bytes(void* destination, const void* source, std::size_t size_bytes) {
  for (const auto& [first_index, end_index] :
       {std::pair{std::size_t{0}, size_bytes / 2}, std::pair{size_bytes / 2, size_bytes}}) {
    REACH_CALLER_PREEMPTION_POINT();
    // A reader holds nothing, so only the barriers keep a shrink from releasing its frame.
    if (find_chunk_attachment(source) != nullptr) get_scheduler().inject_stop(/*weight=*/50);
    check_access(destination);
    check_access(source);
    std::memcpy(static_cast<std::byte*>(destination) + first_index,
                static_cast<const std::byte*>(source) + first_index, end_index - first_index);
  }
}

AlignedBuffer allocate_huge_buffer(std::size_t min_size_bytes) {
  return AlignedBuffer(min_size_bytes);
}

Result<AddressRange> AddressRange::reserve(std::uint64_t size_bytes) {
  Process& process = get_scheduler().get_current_process();
  if (!reservation_sizes.contains(process.pid)) {
    process.exit_handlers.emplace_back([&process] { release_reservations(process); });
  }
  std::byte* address = map_addresses(nullptr, size_bytes);
  reservation_sizes[process.pid][address] = size_bytes;
  stopped_reservations.erase(address);
  return AddressRange({address, size_bytes});
}

Result<AddressRange> AddressRange::reserve_between(std::uint64_t /*min_bytes*/,
                                                   std::uint64_t max_bytes) {
  return reserve(max_bytes);
}

AddressRange AddressRange::adopt_range(std::span<std::byte> range) {
  stopped_reservations.erase(range.data());
  ++get_scheduler().counters["retained pool mappings"];
  return AddressRange(range);
}

AddressRange::~AddressRange() {
  if (range_.empty()) return;
  reservation_sizes[get_scheduler().get_current_process().pid].erase(range_.data());
  remove_attachments(range_);
  ::munmap(range_.data(), range_.size());
}

Status unmap_memory(std::span<std::byte> range) {
  REACH_CALLER_PREEMPTION_POINT();
  remove_attachments(range);
  map_addresses(range.data(), range.size());
  return {};
}

Result<SegmentIdentity> create_segment(std::span<std::byte> range, PageBacking /*backing*/,
                                       std::optional<std::uint32_t> /*group_id*/) {
  if (draw_memory_failure()) return make_system_error(ENOSPC, "cannot create a segment");
  static std::uint64_t used_bytes = 0;
  const SegmentIdentity identity{static_cast<int>(segments_by_id.size()),
                                 get_scheduler().get_current_process().pid};
  const auto segment = std::make_shared<Segment>(Segment{identity, range.size(), used_bytes});
  used_bytes += range.size();
  segments_by_id.push_back(segment);
  map_segment(segment, range);
  return identity;
}

Status attach_segment(SegmentIdentity identity, std::span<std::byte> range) {
  REACH_CALLER_PREEMPTION_POINT();
  const std::shared_ptr<Segment> segment = segments_by_id.at(identity.id).lock();
  if (!segment || segment->identity != identity) {
    return make_system_error(EIDRM, "cannot attach segment {}", identity.id);
  }
  map_segment(segment, range);
  return {};
}

Result<SegmentInfo> query_segment(int segment_id) {
  const std::shared_ptr<Segment> segment = segments_by_id.at(segment_id).lock();
  if (!segment) return make_system_error(EIDRM, "cannot find segment {}", segment_id);
  return SegmentInfo{segment->identity, segment->size_bytes};
}

Status lock_segment(SegmentIdentity /*segment*/) { return {}; }

// Nothing is swapped or allocated outside a resize, so the coordinator has nothing to free.
std::vector<SegmentUsage> list_segment_usage() { return {}; }

SegmentUsage sum_segment_usage() { return {}; }

Result<SharedSegment> SharedSegment::attach(const SegmentInfo& segment) {
  PAGEPOOL_ASSIGN(AddressRange addresses, AddressRange::reserve(segment.size_bytes));
  PAGEPOOL_TRY(attach_segment(segment.identity, addresses.get_range()));
  return SharedSegment(segment.identity.id, std::move(addresses), segment.size_bytes);
}

Result<FileDescriptor> create_memory_file(const char* /*name*/) {
  return simulation::add_descriptor(std::make_shared<MemoryFile>());
}

Status extend_memory_file(int descriptor, std::uint64_t size_bytes, bool /*preallocates*/) {
  MemoryFile& file = *simulation::get_kernel_object<MemoryFile>(descriptor);
  if (size_bytes <= file.size_bytes) return {};
  file.size_bytes = size_bytes;
  SIMULATION_REQUIRE(::ftruncate(file.real_descriptor, static_cast<off_t>(size_bytes)) == 0,
                     "cannot extend a memory file to {} bytes: errno={}", size_bytes, errno);
  return {};
}

Status map_memory_file(int descriptor, std::span<std::byte> range) {
  map_addresses(range.data(), range.size(),
                simulation::get_kernel_object<MemoryFile>(descriptor)->real_descriptor);
  return {};
}

Status request_huge_pages(std::span<std::byte> /*range*/) { return {}; }

Result<std::uint64_t> populate_memory(std::span<std::byte> range, PageBacking /*backing*/) {
  bool is_accessible = true;
  visit_chunk_blocks(range, [&](const SegmentAttachment& attachment, std::size_t index) {
    is_accessible = is_accessible && attachment.accessible_blocks[index];
  });
  if (!is_accessible) return make_system_error(EINVAL, "cannot allocate inaccessible memory");
  if (find_chunk_attachment(range.data()) != nullptr && draw_memory_failure()) {
    set_populated(range.first(round_down(range.size() / 2, kBlockSizeBytes)), true);
    return make_system_error(ENOMEM, "cannot allocate shared memory");
  }
  set_populated(range, true);
  return 0;
}

Status release_memory(std::span<std::byte> range) {
  set_populated(range, false);
  return {};
}

Status drop_page_table_entries(std::span<std::byte> /*range*/) { return {}; }

Status set_memory_access(std::span<std::byte> range, bool is_accessible) {
  reach_preemption_point();
  visit_chunk_blocks(range, [&](SegmentAttachment& attachment, std::size_t index) {
    attachment.accessible_blocks[index] = is_accessible;
  });
  return {};
}

}  // namespace pagepool
