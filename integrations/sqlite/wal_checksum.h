#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "sqlite/volume_file.h"

namespace pagepool::sqlite {

// SQLite's "Database File Format" defines the WAL. Both headers end with a salt and a checksum.
inline constexpr std::size_t kWalHeaderBytes = 32;
inline constexpr std::size_t kFrameHeaderBytes = 24;
inline constexpr std::size_t kWalSaltBytes = 8;
inline constexpr std::size_t kWalChecksumBytes = 8;

// Computes the cumulative checksums of consecutive frames.
class WalChecksum {
 public:
  using FrameHeader = std::array<std::byte, kFrameHeaderBytes>;

  // `wal` outlives the object, and is valid before the frame at `frame_offset`.
  WalChecksum(VolumeFile& wal, std::uint64_t frame_offset);

  [[nodiscard]] std::uint64_t get_frame_offset() const { return frame_offset_; }
  // Returns the header of that frame with its salt and checksum, and advances to the next frame.
  [[nodiscard]] FrameHeader compute_next_header();

 private:
  void add_words(std::span<const std::uint32_t> words);

  VolumeFile& wal_;
  std::uint64_t frame_offset_;
  bool is_big_endian_;
  std::array<std::uint32_t, 2> salt_;  // As it is stored.
  std::array<std::uint32_t, 2> checksum_;
  std::vector<std::uint32_t> page_;
};

}  // namespace pagepool::sqlite
