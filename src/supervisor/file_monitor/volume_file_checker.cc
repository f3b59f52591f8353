#include "supervisor/file_monitor/volume_file_checker.h"

#include <sys/inotify.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>

#include "base/log.h"
#include "platform/clock.h"
#include "pool/volume_table.h"
#include "storage/file_version.h"
#include "supervisor/file_monitor/checksum_rebuilder.h"

namespace pagepool {
namespace {

constexpr std::uint32_t kVolumesPerCheck = 32;
// A user has only 128 inotify instances, so none is taken while a few checks cover all volumes.
constexpr std::uint32_t kMaxPolledVolumeCount = 4 * kVolumesPerCheck;

std::array<std::string, 2> get_volume_paths(const DataPaths& paths, VolumeId volume_id) {
  return {paths.get_pages_path(volume_id), paths.get_checksums_path(volume_id)};
}

// An extension is published after the files have grown, and a truncation before they shrink.
std::array<std::uint64_t, 2> get_min_file_sizes(const SharedState& shared, VolumeStatus volume) {
  return {std::uint64_t{volume.page_count} * shared.get_config().page_size_bytes,
          get_checksum_file_size(volume.page_count)};
}

// overlayfs copies a file when it is first opened for writing, which can change its identity.
Result<FileAttributes> get_writable_file_attributes(const std::string& path) {
  const Result<File> file = File::open_path(path, O_RDWR);
  return file ? get_file_attributes(*file) : get_file_attributes(path);
}

}  // namespace

Result<VolumeFileChecker::Records> VolumeFileChecker::record_files(const SharedState& shared,
                                                                   const DataPaths& paths) {
  const std::size_t size_bytes = shared.volumes.size() * sizeof(VolumeFileRecord);
  void* address = ::mmap(nullptr, size_bytes, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS,
                         /*fd=*/-1, /*offset=*/0);
  if (address == MAP_FAILED) {
    return make_system_error(errno, "cannot record the volume files: mmap(size_bytes={})",
                             size_bytes);
  }
  Records records(static_cast<VolumeFileRecord*>(address),
                  [=](VolumeFileRecord*) { ::munmap(address, size_bytes); });
  if (shared.get_config().has_feature(TestFeature::kSegments)) return records;
  for (std::uint32_t index = 0; index < shared.header->used_volume_count.load(); ++index) {
    const VolumeStatus volume = shared.volumes[index].status.load();
    if (volume.id == 0) continue;
    const auto file_paths = get_volume_paths(paths, volume.id);
    for (const int file_index : {0, 1}) {
      PAGEPOOL_ASSIGN(const FileAttributes attributes,
                      get_writable_file_attributes(file_paths[file_index]));
      records[index].entries[file_index] = {
          attributes, attributes.size_bytes < get_min_file_sizes(shared, volume)[file_index]};
    }
    records[index].volume_id.store(volume.id);
    records[index].creation_count.store(shared.volumes[index].creation_count.load());
  }
  return records;
}

VolumeFileChecker::VolumeFileChecker(const SharedState& shared, const DataPaths& paths,
                                     const File& volume_directory, Records records,
                                     Duration start_unix_time)
    : shared_(shared),
      paths_(paths),
      volume_directory_(volume_directory),
      records_(std::move(records)),
      start_unix_time_(start_unix_time) {}

std::optional<FileFinding> VolumeFileChecker::check_volumes() {
  if (shared_.get_config().has_feature(TestFeature::kSegments)) return std::nullopt;
  const std::uint32_t volume_count = shared_.header->used_volume_count.load();
  bool should_check_all = !std::exchange(has_checked_all_, true);
  if (notifications_.is_valid()) {
    should_check_all |= read_notifications();
  } else if (volume_count > kMaxPolledVolumeCount) {
    should_check_all |= start_notifications();
  }
  for (const VolumeId volume_id : std::exchange(pending_ids_, {})) {
    const std::uint32_t index = get_volume_index(volume_id);
    if (index >= shared_.get_used_volumes().size()) continue;
    // The files of a new volume exist before it is published.
    if (shared_.volumes[index].status.load().id != volume_id &&
        get_file_attributes(paths_.get_pages_path(volume_id))) {
      pending_ids_.insert(volume_id);
    }
    check_volume(index);
  }
  const std::uint32_t check_count =
      should_check_all ? volume_count : std::min(volume_count, kVolumesPerCheck);
  for (std::uint32_t count = 0; count < check_count; ++count) {
    next_index_ = (next_index_ + 1) % volume_count;
    check_volume(next_index_);
  }
  for (const auto& findings : findings_) {
    while (!findings.empty()) {
      const std::uint32_t index = findings.begin()->first;
      check_volume(index);
      if (findings.contains(index)) return findings.at(index);
    }
  }
  return std::nullopt;
}

void VolumeFileChecker::rebuild_checksum_files() {
  for (const auto& [index, finding] : findings_[0]) {
    const VolumeStatus volume = shared_.volumes[index].status.load();
    const auto changes = volume.id != 0 ? find_changes(volume) : std::nullopt;
    if (!changes) continue;
    const auto [pages_change, change] = *changes;
    if (pages_change == FileChange::kMissing || !loses_contents(change) ||
        saved_messages_.contains(volume.id)) {
      continue;
    }
    if (const Status status = repair_checksum_file(volume, change)) {
      unrepaired_ids_.erase(volume.id);
    } else if (unrepaired_ids_.insert(volume.id).second) {
      log_error(
          "cannot rebuild '{}', which is lost if the server stops before a retry succeeds: {}",
          paths_.get_checksums_path(volume.id), status.error().message);
    }
  }
}

Status VolumeFileChecker::repair_checksum_file(VolumeStatus volume, FileChange change) {
  const std::string path = paths_.get_checksums_path(volume.id);
  if (change != FileChange::kMissing) {
    PAGEPOOL_TRY(rebuild_checksum_file(shared_, paths_, volume, get_saved_path(path)));
    saved_messages_[volume.id] = report_saved_file(path, change);
    return {};
  }
  PAGEPOOL_TRY(rebuild_checksum_file(shared_, paths_, volume, path));
  PAGEPOOL_ASSIGN(records_[get_volume_index(volume.id)].entries[1].expected,
                  get_file_attributes(path));
  log_warning("restored '{}'", path);
  return {};
}

bool VolumeFileChecker::start_notifications() {
  FileDescriptor descriptor(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC));
  const std::string path = fmt::format("/proc/self/fd/{}", volume_directory_.get_descriptor());
  constexpr std::uint32_t kEvents = IN_ATTRIB | IN_MODIFY | IN_CREATE | IN_DELETE | IN_MOVE;
  if (descriptor.is_valid() && ::inotify_add_watch(descriptor.get(), path.c_str(), kEvents) >= 0) {
    notifications_ = std::move(descriptor);
    return true;
  }
  if (!std::exchange(has_warned_, true)) {
    log_warning(
        "{}; until fs.inotify.max_user_instances or max_user_watches allows it, changes to volume "
        "files are noticed late",
        make_system_error(errno, "cannot watch '{}'", paths_.get_volume_directory())
            .value()
            .message);
  }
  return false;
}

bool VolumeFileChecker::read_notifications() {
  bool has_overflowed = false;
  alignas(inotify_event) std::array<char, 64 * kKiB> buffer;
  for (ssize_t size_bytes = 0;
       (size_bytes = ::read(notifications_.get(), buffer.data(), buffer.size())) > 0;) {
    for (ssize_t offset = 0; offset < size_bytes;) {
      const auto* event = reinterpret_cast<const inotify_event*>(&buffer[offset]);
      has_overflowed |= (event->mask & IN_Q_OVERFLOW) != 0;
      if (event->len != 0)
        pending_ids_.insert(static_cast<VolumeId>(std::strtoul(event->name, nullptr, 10)));
      offset += sizeof(inotify_event) + event->len;
    }
  }
  return has_overflowed;
}

std::optional<std::array<FileChange, 2>> VolumeFileChecker::find_changes(
    VolumeStatus volume) const {
  const std::uint32_t index = get_volume_index(volume.id);
  const auto file_paths = get_volume_paths(paths_, volume.id);
  const VolumeSlot& slot = shared_.volumes[index];
  const std::uint32_t creation_count = slot.creation_count.load();
  const std::array actual = {get_file_attributes(file_paths[0]),
                             get_file_attributes(file_paths[1])};
  if (slot.status.load() != volume || slot.creation_count.load() != creation_count)
    return std::nullopt;

  VolumeFileRecord& record = records_[index];
  if (record.volume_id.load() != volume.id || record.creation_count.load() != creation_count) {
    record.entries = {
        {{actual[0].value_or(FileAttributes{})}, {actual[1].value_or(FileAttributes{})}}};
    if (actual[0] && actual[1]) {
      record.volume_id.store(volume.id);
      record.creation_count.store(creation_count);
    }
  }
  std::array<FileChange, 2> changes{};
  for (const int file_index : {0, 1}) {
    const VolumeFileRecord::Entry& entry = record.entries[file_index];
    FileAttributes expected = entry.expected;
    expected.size_bytes =
        entry.was_short_at_start ? 0 : get_min_file_sizes(shared_, volume)[file_index];
    // No descriptor keeps a new file from getting the inode number of a removed one.
    const bool is_new_file =
        actual[file_index] && actual[file_index]->identity != expected.identity;
    changes[file_index] = std::max(
        entry.permanent_change,
        is_new_file ? FileChange::kReplaced : find_file_change(expected, actual[file_index]));
  }
  return changes;
}

bool VolumeFileChecker::is_outdated(VolumeStatus volume) {
  const std::uint32_t index = get_volume_index(volume.id);
  const std::string name = get_checksums_file_name(volume.id);
  const Duration unix_time = get_unix_time();
  struct stat status {};
  if (::fstatat(volume_directory_.get_descriptor(), name.c_str(), &status, 0) != 0) return false;
  const Duration change_time =
      std::chrono::seconds(status.st_ctim.tv_sec) + Duration(status.st_ctim.tv_nsec);
  if (change_time < start_unix_time_ || change_time == verified_change_times_[index]) return false;
  // Until the file system's clock advances, another write keeps the change time.
  if (unix_time > change_time + kFileTimeResolution) verified_change_times_[index] = change_time;

  const std::uint32_t creation_count = shared_.volumes[index].creation_count.load();
  const std::uint64_t min_version = shared_.volumes[index].file_version.load();
  const Result<File> file = volume_directory_.open_child(name, O_RDONLY | O_DIRECT);
  return file && !check_file_version(*file, volume.id, min_version) &&
         shared_.volumes[index].status.load().id == volume.id &&
         shared_.volumes[index].creation_count.load() == creation_count;
}

void VolumeFileChecker::check_volume(std::uint32_t index) {
  const VolumeStatus volume = shared_.volumes[index].status.load();
  std::optional changes = volume.id != 0 ? find_changes(volume) : std::array<FileChange, 2>{};
  // A truncation and an extension to the old size may both have run during the first look.
  if (!changes ||
      (std::ranges::max(*changes) == FileChange::kTruncated && find_changes(volume) != changes)) {
    pending_ids_.insert(volume.id);
    return;
  }
  if (volume.page_count != 0 && !loses_contents((*changes)[1]) && is_outdated(volume))
    (*changes)[1] = FileChange::kTruncated;
  for (auto& findings : findings_) findings.erase(index);
  const std::size_t file_index = (*changes)[1] > (*changes)[0] ? 1 : 0;
  const FileChange change = (*changes)[file_index];
  if (change == FileChange::kNone) return;
  if (change >= FileChange::kReplaced)
    records_[index].entries[file_index].permanent_change = change;

  const std::string message = fmt::format(
      "volume '{}': {}", VolumeTable(shared_).get_volume(volume.id).value_or(VolumeInfo{}).name,
      describe_file_change(get_volume_paths(paths_, volume.id)[file_index], change));
  if (!loses_contents(change)) {
    findings_[1][index] = {FileFault::kUnhealthy, message + "; undo that change"};
    return;
  }
  if (file_index == 1 && saved_messages_.contains(volume.id)) {
    findings_[0][index] = {FileFault::kLostVolumeFile, saved_messages_.at(volume.id)};
    return;
  }
  if (change == FileChange::kMissing && file_index == 1) {
    findings_[0][index] = {FileFault::kLostVolumeFile,
                           message + "; keep the server running until it has written it again"};
    return;
  }
  findings_[0][index] = {
      FileFault::kLostVolumeFile,
      fmt::format("{}; {}, or delete the volume", message,
                  change == FileChange::kMissing ? "move it back"
                                                 : "stop the server and run 'pagepool verify'")};
}

}  // namespace pagepool
