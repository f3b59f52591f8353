#include "replication/peer_protocol.h"

#include "base/checksum.h"

namespace pagepool {
namespace {

std::vector<std::byte> begin_message(PeerMessageType type, std::size_t size_bytes) {
  std::vector<std::byte> bytes;
  bytes.reserve(sizeof(MessageHeader) + size_bytes);
  bytes.resize(sizeof(MessageHeader));
  store_record(MessageHeader{type, static_cast<std::uint32_t>(size_bytes)}, bytes);
  return bytes;
}

}  // namespace

EncodedMessage encode_message(PeerMessageType type, std::span<const std::byte> fixed_part,
                              std::span<const std::byte> array) {
  std::vector<std::byte> bytes = begin_message(type, fixed_part.size() + array.size());
  bytes.insert(bytes.end(), fixed_part.begin(), fixed_part.end());
  bytes.insert(bytes.end(), array.begin(), array.end());
  return std::make_shared<const std::vector<std::byte>>(std::move(bytes));
}

Failure make_message_error(const PeerMessage& message) {
  return make_error(ErrorCode::kProtocol, "invalid or unexpected message: type={} size_bytes={}",
                    static_cast<std::uint32_t>(message.type), message.payload.size());
}

Result<PeerHello> decode_hello_message(PeerMessage message, const PeerHello& own) {
  if (message.type != PeerMessageType::kHello) return make_message_error(message);
  PAGEPOOL_ASSIGN(const auto hello, take_fixed_part<PeerHello>(message));
  const auto describe_member = [](const PeerHello& member) {
    return fmt::format("protocol_version={} group={} page_size_bytes={} log_block_count={}",
                       member.protocol_version, member.group_name.get_text(),
                       member.page_size_bytes, member.log_block_count);
  };
  if (describe_member(hello) == describe_member(own)) return hello;
  return make_error(ErrorCode::kProtocol, "it has {}, but this member has {}",
                    describe_member(hello), describe_member(own));
}

EncodedMessage encode_batch_message(const BatchHeader& header,
                                    std::span<const std::span<const std::byte>> images,
                                    const std::function<void()>& report_progress) {
  const std::size_t header_bytes = get_contiguous_header_size(header);
  std::size_t size_bytes = header_bytes;
  for (const std::span<const std::byte> image : images) size_bytes += image.size();
  std::vector<std::byte> bytes = begin_message(PeerMessageType::kBatch, size_bytes);
  bytes.resize(bytes.size() + header_bytes);
  encode_contiguous_header(header, std::span(bytes).last(header_bytes));
  for (const std::span<const std::byte> image : images) {
    bytes.insert(bytes.end(), image.begin(), image.end());
    report_progress();
  }
  return std::make_shared<const std::vector<std::byte>>(std::move(bytes));
}

EncodedMessage encode_batch_message(const EncodedBatch& batch) {
  std::vector<std::span<const std::byte>> images(batch.extents.size());
  for (std::size_t index = 0; index < images.size(); ++index)
    images[index] = batch.get_image(index);
  return encode_batch_message(batch.header, images);
}

Result<EncodedBatch> decode_batch_message(const PeerMessage& message,
                                          const InstanceConfig& config) {
  std::optional<DecodedBatch> decoded = decode_contiguous_header(message.payload);
  const auto geometry = BatchGeometry::create(config);
  if (!decoded || !has_valid_sizes(decoded->header, geometry)) return make_message_error(message);
  EncodedBatch batch{std::move(decoded->header), decoded->checksum, message.payload};
  const BatchHeader& header = batch.header;
  std::size_t size_bytes = get_contiguous_header_size(header);
  batch.extents = locate_batch_images(header, size_bytes, config.page_size_bytes);
  for (const ImageExtent& extent : batch.extents) size_bytes += extent.size_bytes;
  const std::uint64_t block_count = header.next_lsn - header.lsn;
  if (batch.bytes.size() != size_bytes || header.next_lsn <= header.lsn ||
      header.next_lsn >> kLsnBitCount != 0 ||
      block_count > config.get_wrap_block_count() - header.lsn % config.get_wrap_block_count() ||
      (!batch.is_empty() &&
       header.next_lsn != get_image_lsn(header, header.pages.size(), config.page_size_bytes))) {
    return make_message_error(message);
  }
  return batch;
}

EncodedMessage encode_page_message(PeerMessageType type, const StreamedPage& page) {
  return encode_message(type, get_record_bytes(WirePage{page.key, WireVersion(page.version)}),
                        page.image);
}

Result<StreamedPage> decode_page_message(PeerMessage message, std::uint32_t page_size_bytes) {
  PAGEPOOL_ASSIGN(const auto page, take_fixed_part<WirePage>(message));
  const bool has_image = page.version.lsn != kUnwrittenLsn && page.version.lsn != kDamagedLsn;
  if (message.payload.size() != (has_image ? page_size_bytes : 0) ||
      (has_image && !matches_page_checksum(message.payload, page.version.checksum))) {
    return make_message_error(message);
  }
  return StreamedPage{page.key, page.version.get_version(), message.payload};
}

}  // namespace pagepool
