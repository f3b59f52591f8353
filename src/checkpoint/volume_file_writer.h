#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "base/page_key.h"
#include "base/units.h"
#include "layout/shared_state.h"
#include "platform/aligned_buffer.h"
#include "platform/file.h"
#include "platform/io_engine.h"
#include "storage/data_paths.h"

namespace pagepool {

// With the log and the reads that processes submit directly, this fits a device queue of 128.
inline constexpr std::uint32_t kMaxVolumeWriteDepth = 48;
inline constexpr std::size_t kMaxVolumeWriteBytes = 128 * kKiB;

// Writes to the files of one volume after another, asynchronously, and syncs each volume that is
// closed while the next one is being written.
class VolumeFileWriter {
 public:
  enum class FileKind : std::uint8_t { kPages, kChecksums };

  VolumeFileWriter(const SharedState& shared, const DataPaths& paths,
                   std::unique_ptr<IoEngine> engine)
      : shared_(shared), paths_(paths), engine_(std::move(engine)) {}

  // Makes the volume current. Returns false after an error, or while a predecessor's write to its
  // files may still be in flight.
  bool open_volume(VolumeId volume_id);

  // Has close_volume() write the first checksum block, which raises the file version.
  void request_first_checksum_block() { volumes_.back().needs_first_block = true; }

  // Syncs and closes the current volume once its writes have ended.
  void close_volume();

  // Returns the kMaxVolumeWriteBytes from which the next write takes its data.
  [[nodiscard]] std::span<std::byte> get_buffer();
  // `bytes` is a part of that buffer.
  void write_buffer(FileKind kind, std::uint64_t offset_bytes, std::span<std::byte> bytes);
  // Writes the caller's own `bytes`. `in_flight_count` includes the write until it has ended.
  void write_pages(std::uint64_t offset_bytes, std::span<std::byte> bytes,
                   std::uint32_t& in_flight_count);

  // Of the current volume.
  [[nodiscard]] const File& get_pages_file() const { return volumes_.back().pages; }

  void submit_requests() { engine_->submit_requests(); }
  void process_completions();

  // Returns 0 if there is none.
  [[nodiscard]] VolumeId get_current_volume() const;
  [[nodiscard]] bool is_volume_open(VolumeId volume_id) const;
  [[nodiscard]] bool is_idle() const { return volumes_.empty(); }
  [[nodiscard]] std::size_t get_in_flight_count() const {
    return requests_.size() - unused_request_indexes_.size();
  }
  [[nodiscard]] int get_io_descriptor() const { return engine_->get_descriptor(); }

  // Returns the first error since the last call. Nothing written in between can be trusted.
  [[nodiscard]] std::optional<Error> take_error() { return std::exchange(error_, std::nullopt); }

 private:
  struct OpenVolume {
    enum class State : std::uint8_t { kCurrent, kClosing, kReadingVersion, kSyncing };

    VolumeId id;
    File pages;
    File checksums;
    State state = State::kCurrent;
    std::uint32_t in_flight_count = 0;
    bool needs_first_block = false;
    bool has_failed = false;
    std::uint64_t file_version = 0;  // Set once the first block is being written.
  };
  using VolumeIterator = std::list<OpenVolume>::iterator;
  struct Request {
    std::span<std::byte> buffer;
    VolumeIterator volume;
    const File* file = nullptr;
    IoRequest io{};
    std::uint32_t expected_checksum = 0;  // Of a read-back.
    std::uint32_t* caller_count = nullptr;
  };

  Result<bool> open_files(VolumeId volume_id);
  void enqueue_request(VolumeIterator volume, const File& file, IoOperation operation,
                       std::uint64_t offset_bytes, std::span<std::byte> bytes);
  void handle_completion(const IoCompletion& completion);
  void advance_closing(VolumeIterator volume);
  Status write_first_block(Request& request, bool is_read);

  const SharedState& shared_;
  const DataPaths& paths_;
  std::list<OpenVolume> volumes_;  // The current one is last.
  std::vector<AlignedBuffer> huge_buffers_;
  std::span<std::byte> unassigned_bytes_;  // Of the last huge buffer.
  std::vector<Request> requests_;
  std::vector<std::size_t> unused_request_indexes_;
  std::vector<IoCompletion> completions_;
  std::uint64_t write_count_ = 0;
  std::optional<Error> error_;
  std::unique_ptr<IoEngine> engine_;  // Last, so that it is destroyed before the buffers.
};

}  // namespace pagepool
