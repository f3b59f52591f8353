#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <span>
#include <type_traits>

namespace pagepool {

// The version of the records that have not changed since the first release.
inline constexpr std::uint32_t kFormatVersion = 1;
// That of the run indexes, and of a log tail record that names one.
inline constexpr std::uint32_t kRunFormatVersion = 2;
// From this version of an instance on, its checksum files have a file version.
inline constexpr std::uint32_t kFileVersionFormatVersion = 3;
// That of the records that an older release must refuse. Increment it after any change to a record
// that a release contains.
inline constexpr std::uint32_t kNewestFormatVersion = 3;
// That of an instance with TestFeatures.
inline constexpr std::uint32_t kTestFormatVersion = 4;

static_assert(std::endian::native == std::endian::little, "disk records are copied bytewise");

// A struct without padding, whose bytes in memory are its encoding on disk.
template <typename T>
concept DiskRecord = std::has_unique_object_representations_v<T>;

template <DiskRecord T>
[[nodiscard]] std::span<const std::byte> get_record_bytes(const T& record) {
  return std::as_bytes(std::span(&record, 1));
}

template <DiskRecord T>
void store_record(const T& record, std::span<std::byte> bytes) {
  std::memcpy(bytes.data(), &record, sizeof(T));
}

template <DiskRecord T>
[[nodiscard]] T load_record(std::span<const std::byte> bytes) {
  T record;
  std::memcpy(static_cast<void*>(&record), bytes.data(), sizeof(T));
  return record;
}

}  // namespace pagepool
