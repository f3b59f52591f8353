#pragma once

#include <cstdint>
#include <list>
#include <optional>
#include <span>

#include "base/page_key.h"
#include "base/units.h"
#include "checkpoint/buffer_pool.h"
#include "layout/shared_state.h"
#include "platform/clock.h"
#include "storage/data_paths.h"
#include "storage/io_queue.h"

namespace pagepool {

// With the log and the reads that processes submit directly, this fits a device queue of 128.
inline constexpr std::uint32_t kMaxVolumeWriteDepth = 48;
inline constexpr std::size_t kMaxVolumeWriteBytes = 128 * kKiB;

// Writes to the files of one volume after another, asynchronously, and syncs each volume that is
// closed while the next one is being written.
class VolumeFileWriter {
 public:
  enum class FileKind : std::uint8_t { kPages, kChecksums };

  VolumeFileWriter(const SharedState& shared, const DataPaths& paths, IoQueue& queue,
                   BufferPool& buffers)
      : shared_(shared), paths_(paths), queue_(queue), buffers_(buffers) {}

  // Makes the volume current. Returns false after an error, or while a predecessor's write to its
  // files may still be in flight.
  bool open_volume(VolumeId volume_id);

  // Has close_volume() write the first two checksum blocks, which raises the file version.
  void request_version_update() { volumes_.back().next_step = VersionStep::kCheckFile; }

  // Syncs and closes the current volume once its writes have ended.
  void close_volume();

  // Returns the kMaxVolumeWriteBytes from which the next write takes its data.
  [[nodiscard]] std::span<std::byte> get_buffer();
  // `bytes` is a part of that buffer.
  void write_buffer(FileKind kind, std::uint64_t offset_bytes, std::span<std::byte> bytes);
  void write_pages(std::uint64_t offset_bytes, PooledBuffer buffer);

  // Of the current volume.
  [[nodiscard]] const File& get_pages_file() const { return volumes_.back().pages; }

  // Returns 0 if there is none.
  [[nodiscard]] VolumeId get_current_volume() const;
  [[nodiscard]] bool is_volume_open(VolumeId volume_id) const;
  [[nodiscard]] bool is_idle() const { return volumes_.empty(); }
  [[nodiscard]] std::size_t get_in_flight_count() const { return in_flight_count_; }
  [[nodiscard]] std::size_t get_in_flight_bytes() const { return in_flight_bytes_; }

  // Call it in each step. Returns whether no transfer has ended for a long time, or a job cannot
  // open a volume until older transfers end.
  bool detect_stall(TimePoint now);
  // Ends the current job as failed without waiting for its transfers. Its volumes stay locked, and
  // no volume is opened until all of those transfers have ended.
  void abandon_volumes();

  // Returns the first error since the last call. Nothing written in between can be trusted.
  [[nodiscard]] std::optional<Error> take_error() { return std::exchange(error_, std::nullopt); }

 private:
  // The update of storage/file_version.h.
  enum class VersionStep : std::uint8_t {
    kNone,
    kCheckFile,
    kWriteGuard,
    kSyncGuard,
    kWriteVersion,
    kCheckGuard
  };

  struct OpenVolume {
    enum class State : std::uint8_t { kCurrent, kClosing, kSyncing };

    VolumeId id;
    File pages;
    File checksums;
    State state = State::kCurrent;
    std::uint32_t in_flight_count = 0;
    VersionStep next_step = VersionStep::kNone;
    bool has_failed = false;
    std::uint64_t guard_version = 0;  // 0 if the update has no guard.
    std::uint64_t file_version = 0;   // Set once the first block is being written.
  };
  using VolumeIterator = std::list<OpenVolume>::iterator;
  struct Request {
    VolumeIterator volume;
    const File* file;
    IoOperation operation;
    std::uint64_t offset_bytes = 0;
    PooledBuffer buffer;
  };

  Result<bool> open_files(VolumeId volume_id);
  [[nodiscard]] bool is_volume_locked(VolumeId volume_id) const;
  // `handler` runs before the request stops counting as in flight.
  template <typename Handler>
  void start_request(const Request& request, Handler handler);
  void start_write(const Request& request, std::size_t restored_bytes = 0);
  void write_and_read_back(const Request& request);
  void record_result(const Request& request, int system_errno);
  void advance_closing(VolumeIterator volume);
  Request make_block_request(VolumeIterator volume, IoOperation operation,
                             std::uint32_t block_index);
  void write_versioned_block(VolumeIterator volume, std::uint32_t block_index,
                             std::uint64_t version);
  void start_version_step(VolumeIterator volume);
  std::optional<std::uint64_t> check_stored_version(const Request& request, int system_errno);
  std::optional<std::uint64_t> choose_next_version(const Request& request, int system_errno);
  void write_first_block(const Request& request, int system_errno);
  void check_guard_block(const Request& request, int system_errno);

  const SharedState& shared_;
  const DataPaths& paths_;
  IoQueue& queue_;
  BufferPool& buffers_;
  std::list<OpenVolume> volumes_;  // The current one is last.
  PooledBuffer next_buffer_;
  std::size_t in_flight_count_ = 0;
  std::size_t in_flight_bytes_ = 0;
  std::uint64_t write_count_ = 0;
  std::optional<Error> error_;
  TimePoint wait_start_time_;      // For the next transfer to end, or for `locked_volume_id_`.
  VolumeId locked_volume_id_ = 0;  // The last open_volume() found it locked.
  bool has_abandoned_volumes_ = false;
};

}  // namespace pagepool
