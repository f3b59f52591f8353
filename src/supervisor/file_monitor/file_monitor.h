#pragma once

#include <span>
#include <vector>

#include "layout/shared_state.h"
#include "recovery/recovery.h"
#include "supervisor/file_monitor/truncation_detector.h"
#include "supervisor/file_monitor/volume_file_checker.h"

// The file_monitor process compares the instance's files with what they were at the start, and
// publishes the result in FileStatus. It has no slot, so a slow disk delays only its checks.
// It saves the contents of a lost file, but never writes or replaces a file that exists.
namespace pagepool {

// What the supervisor records, beyond its pins, before it serves. Every file_monitor inherits it.
struct FileBaseline {
  Duration unix_time{};
  Manifest manifest;
  std::vector<TruncationDetector> truncation_detectors;  // One for each of OpenInstance::pins.
  VolumeFileChecker::Records volume_records;
};

Result<FileBaseline> record_file_baseline(const OpenInstance& storage, const SharedState& shared);

// Needs storage.list_writer_descriptors().
[[noreturn]] void run_file_monitor(const OpenInstance& storage, const FileBaseline& baseline,
                                   std::span<const PinnedPath> socket_files,
                                   const SharedState& shared);

}  // namespace pagepool
