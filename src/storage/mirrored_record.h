#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>

#include "platform/aligned_buffer.h"
#include "platform/file.h"
#include "storage/encoding.h"

namespace pagepool {

enum class RecordKind : std::uint32_t {
  kInstance = 1,
  kLogTail,
  kPool,
  kLogIdentity,
  kWitness,
  kBackup,
  kFileVersions,
  kRoot,
  kTermHistory = 16,
  kMemberIdentity = 17,
  kStartHistory = 24,
  kLockEpoch = 32,
};

struct RecordBlockHeader {
  RecordKind kind;
  std::uint32_t format_version;
  std::uint64_t sequence;
};

// Fills `block` with one copy of a mirrored record.
void encode_record_block(const RecordBlockHeader& header, std::span<const std::byte> payload,
                         std::span<std::byte> block);
// Fills `payload` and returns the header, unless `block` has no intact copy.
std::optional<RecordBlockHeader> decode_record_block(std::span<const std::byte> block,
                                                     std::span<std::byte> payload = {});

// A small record stored in two consecutive blocks of a file. An update makes one copy durable
// before it writes the other, so a crash leaves the old or the new value, and after the update
// the loss of either copy leaves the new one. The caller excludes concurrent writers.
class MirroredRecord {
 public:
  static constexpr std::uint64_t kSizeBytes = 2 * kBlockSizeBytes;
  static constexpr std::size_t kMaxPayloadBytes = kBlockSizeBytes - 32;

  MirroredRecord(const File& file, RecordKind kind, std::uint64_t offset_bytes = 0)
      : file_(file), kind_(kind), offset_bytes_(offset_bytes) {}

  // Returns the newest intact copy. `needs_repair` is set if the other one is older or damaged.
  template <DiskRecord T>
  Result<T> read_value(bool* needs_repair = nullptr) const {
    static_assert(sizeof(T) <= kMaxPayloadBytes);
    T value;
    PAGEPOOL_TRY(read_payload(std::as_writable_bytes(std::span(&value, 1)), needs_repair));
    return value;
  }

  template <DiskRecord T>
  Status write_value(const T& value, std::uint32_t format_version = kFormatVersion) const {
    static_assert(sizeof(T) <= kMaxPayloadBytes);
    return write_payload(get_record_bytes(value), format_version);
  }

 private:
  // Reads one copy into `block` and returns its sequence number, which is at least 1.
  Result<std::uint64_t> read_copy(int copy_index, std::span<std::byte> block) const;
  Status read_payload(std::span<std::byte> payload, bool* needs_repair) const;
  Status write_payload(std::span<const std::byte> payload, std::uint32_t format_version) const;

  const File& file_;
  RecordKind kind_;
  std::uint64_t offset_bytes_;
};

}  // namespace pagepool
