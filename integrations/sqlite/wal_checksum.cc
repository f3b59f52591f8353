#include "sqlite/wal_checksum.h"

#include <endian.h>

#include <bit>

namespace pagepool::sqlite {
namespace {

template <std::size_t kWordCount>
std::array<std::uint32_t, kWordCount> read_words(VolumeFile& file, std::uint64_t offset_bytes) {
  std::array<std::uint32_t, kWordCount> words{};
  file.read_bytes(offset_bytes, std::as_writable_bytes(std::span(words)));
  return words;
}

}  // namespace

WalChecksum::WalChecksum(VolumeFile& wal, std::uint64_t frame_offset)
    : wal_(wal), frame_offset_(frame_offset) {
  const auto [magic, version, page_size_bytes] = read_words<3>(wal, 0);
  is_big_endian_ = be32toh(magic) % 2 != 0;
  page_.resize(be32toh(page_size_bytes) / sizeof(std::uint32_t));
  salt_ = read_words<2>(wal, kWalHeaderBytes - kWalChecksumBytes - kWalSaltBytes);
  const std::uint64_t previous_header_end =
      frame_offset == kWalHeaderBytes ? frame_offset : frame_offset - be32toh(page_size_bytes);
  checksum_ = read_words<2>(wal, previous_header_end - kWalChecksumBytes);
  for (std::uint32_t& word : checksum_) word = be32toh(word);
}

WalChecksum::FrameHeader WalChecksum::compute_next_header() {
  const auto fields = read_words<2>(wal_, frame_offset_);
  wal_.read_bytes(frame_offset_ + kFrameHeaderBytes, std::as_writable_bytes(std::span(page_)));
  add_words(fields);
  add_words(page_);
  frame_offset_ += kFrameHeaderBytes + std::span(page_).size_bytes();
  return std::bit_cast<FrameHeader>(std::array{fields[0], fields[1], salt_[0], salt_[1],
                                               htobe32(checksum_[0]), htobe32(checksum_[1])});
}

void WalChecksum::add_words(std::span<const std::uint32_t> words) {
  for (std::size_t index = 0; index < words.size(); ++index) {
    const std::uint32_t word = is_big_endian_ ? be32toh(words[index]) : le32toh(words[index]);
    checksum_[index % 2] += word + checksum_[1 - index % 2];
  }
}

}  // namespace pagepool::sqlite
