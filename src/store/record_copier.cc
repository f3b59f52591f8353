#include "store/record_copier.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "storage/map/segment_summary.h"
#include "storage/page_record.h"
#include "storage/repeated_reads.h"
#include "store/sealed_segment.h"

namespace pagepool {
namespace {

// Reading this much garbage costs less than another operation. See journal/decisions/cleaner.md.
constexpr std::uint64_t kMaxReadGapBytes = 16 * kKiB;
constexpr std::size_t kMaxStartedReadBytes = 4 * kMiB;
// A smaller read does not occupy a whole chunk.
constexpr std::size_t kMinChunkReadBytes = ChunkPool::kChunkSizeBytes / 2;

StoreAddress get_old_address(const RecordMove& move) {
  return move.entry.get_location().get_address();
}
std::uint32_t get_record_size(const RecordMove& move) {
  return move.entry.get_location().get_size_bytes();
}
StoreAddress get_old_block_end(const RecordMove& move) {
  return round_up(get_old_address(move) + get_record_size(move), kBlockSizeBytes);
}

}  // namespace

std::uint32_t get_move_cost_bytes(const StoreGeometry& geometry, const RecordMove& move) {
  return get_record_cost_bytes(geometry, get_record_size(move));
}

std::size_t distribute_moves(const StoreGeometry& geometry, std::span<RecordMove> moves) {
  std::size_t output_count = 0;
  std::uint32_t free_bytes = 0;
  for (RecordMove& move : moves) {
    const std::uint32_t cost_bytes = get_move_cost_bytes(geometry, move);
    if (cost_bytes > free_bytes) {
      ++output_count;
      free_bytes = get_segment_capacity_bytes(geometry);
    }
    free_bytes -= cost_bytes;
    move.output_index = static_cast<std::uint8_t>(output_count - 1);
  }
  return output_count;
}

RecordCopier::RecordCopier(const StoreContext& context, TransferLimit& limit,
                           std::vector<Output> outputs, std::vector<RecordMove> moves,
                           bool is_from_log_file)
    : context_(context),
      limit_(limit),
      outputs_(std::move(outputs)),
      moves_(std::move(moves)),
      is_from_log_file_(is_from_log_file),
      output_bytes_(outputs_.size()),
      page_(context.get_geometry().page_size_bytes) {
  place_records();
  plan_reads();
}

void RecordCopier::place_records() {
  const StoreGeometry& geometry = context_.get_geometry();
  std::ranges::sort(moves_, {}, [&](const RecordMove& move) {
    return std::pair(get_record_size(move) != geometry.page_size_bytes, move.entry.get_key());
  });
  std::vector<std::size_t> record_counts(outputs_.size());
  for (RecordMove& move : moves_) {
    std::uint64_t& size_bytes = output_bytes_[move.output_index].size_bytes;
    move.new_location = RecordLocation::make_location(
        geometry.get_address(outputs_[move.output_index].segment, size_bytes),
        get_record_size(move));
    size_bytes += round_up(get_record_size(move), RecordLocation::kAlignmentBytes);
    ++record_counts[move.output_index];
  }
  for (std::size_t index = 0; index < outputs_.size(); ++index) {
    OutputBytes& output = output_bytes_[index];
    const std::uint64_t record_bytes = output.size_bytes;
    const std::uint64_t summary_offset_bytes =
        geometry.get_segment_size_bytes() - get_summary_size_bytes(record_counts[index]);
    PAGEPOOL_CHECK(record_bytes <= summary_offset_bytes, "record_bytes={}", record_bytes);
    // A segment that is written whole needs no zeros when it becomes a slot.
    const bool is_almost_full = summary_offset_bytes - record_bytes <= summary_offset_bytes / 16;
    output.size_bytes =
        is_almost_full ? summary_offset_bytes : round_up(record_bytes, kBlockSizeBytes);
    for (std::uint64_t offset = 0; offset < output.size_bytes;
         offset += ChunkPool::kChunkSizeBytes) {
      output.chunks.push_back(context_.io.get_chunks().allocate_chunk(
          std::min(ChunkPool::kChunkSizeBytes, output.size_bytes - offset)));
    }
    store_bytes(index, record_bytes, nullptr, output.size_bytes - record_bytes);
  }
}

void RecordCopier::plan_reads() {
  const StoreGeometry& geometry = context_.get_geometry();
  std::ranges::sort(moves_, {}, get_old_address);
  for (std::size_t index = 0; index < moves_.size(); ++index) {
    const RecordMove& move = moves_[index];
    if (!planned_reads_.empty()) {
      const StoreAddress address =
          round_down(get_old_address(moves_[planned_reads_.back().first_index]), kBlockSizeBytes);
      if (geometry.get_segment(get_old_address(move)) == geometry.get_segment(address) &&
          get_old_address(move) <= get_old_block_end(moves_[index - 1]) + kMaxReadGapBytes &&
          get_old_block_end(move) - address <= ChunkPool::kChunkSizeBytes) {
        ++planned_reads_.back().end_index;
        continue;
      }
    }
    planned_reads_.push_back({index, index + 1});
  }
}

bool RecordCopier::advance_reads() {
  for (std::size_t step_bytes = 0; has_completed_reads() && step_bytes < ChunkPool::kChunkSizeBytes;
       completed_reads_->pop_front()) {
    const Read& read = completed_reads_->front();
    finish_read(read);
    step_bytes += read.buffer.bytes.size();
    started_read_bytes_ -= read.buffer.bytes.size();
  }
  while (!planned_reads_.empty() && started_read_bytes_ < kMaxStartedReadBytes &&
         limit_.can_start_transfer()) {
    start_read(std::move(planned_reads_.front()));
    planned_reads_.pop_front();
  }
  return planned_reads_.empty() && started_read_bytes_ == 0;
}

void RecordCopier::start_read(Read read) {
  const StoreGeometry& geometry = context_.get_geometry();
  read.address = round_down(get_old_address(moves_[read.first_index]), kBlockSizeBytes);
  const std::size_t size_bytes = get_old_block_end(moves_[read.end_index - 1]) - read.address;
  read.buffer = size_bytes < kMinChunkReadBytes
                    ? allocate_transfer_buffer(size_bytes)
                    : context_.io.get_chunks().allocate_chunk(size_bytes);
  started_read_bytes_ += size_bytes;
  context_.io.start_read({geometry.get_segment(read.address), is_from_log_file_},
                         geometry.get_segment_offset_bytes(read.address), read.buffer, limit_,
                         [read, completed_reads = completed_reads_](Status result) {
                           completed_reads->emplace_back(read).result = std::move(result);
                         });
}

void RecordCopier::finish_read(const Read& read) {
  if (!read.result && is_overdue(read.result.error())) {
    planned_reads_.push_back({read.first_index, read.end_index, read.failure_count});
    return;
  }
  if (!read.result) read_error_ = read.result.error();
  for (std::size_t index = read.first_index; index < read.end_index; ++index) {
    RecordMove& move = moves_[index];
    if (read.result &&
        supply_record(index, read.buffer.bytes.subspan(get_old_address(move) - read.address,
                                                       get_record_size(move)))) {
      continue;
    }
    if (read.failure_count + 1 < kReadAttemptCount) {
      planned_reads_.push_back({index, index + 1, read.failure_count + 1});
    } else {
      move.state = read.result ? RecordMove::State::kInvalid : RecordMove::State::kUnreadable;
      store_record(move, nullptr);
    }
  }
}

bool RecordCopier::supply_record(std::size_t move_index, std::span<const std::byte> record) {
  RecordMove& move = moves_[move_index];
  if (record.size() != get_record_size(move) ||
      decode_record(record, move.entry.get_version().checksum, page_).empty()) {
    return false;
  }
  store_record(move, record.data());
  move.state = RecordMove::State::kCopied;
  return true;
}

void RecordCopier::store_record(const RecordMove& move, const std::byte* bytes) {
  const std::uint64_t offset_bytes =
      context_.get_geometry().get_segment_offset_bytes(move.new_location.get_address());
  const std::uint32_t size_bytes = get_record_size(move);
  store_bytes(move.output_index, offset_bytes, bytes, size_bytes);
  store_bytes(move.output_index, offset_bytes + size_bytes, nullptr,
              round_up(size_bytes, RecordLocation::kAlignmentBytes) - size_bytes);
}

void RecordCopier::store_bytes(std::size_t output_index, std::uint64_t offset_bytes,
                               const std::byte* bytes, std::size_t size_bytes) {
  for (std::size_t stored_bytes = 0; stored_bytes < size_bytes;) {
    const std::uint64_t position = offset_bytes + stored_bytes;
    const std::span<std::byte> rest =
        output_bytes_[output_index].chunks[position / ChunkPool::kChunkSizeBytes].bytes.subspan(
            position % ChunkPool::kChunkSizeBytes);
    const std::size_t part_bytes = std::min(rest.size(), size_bytes - stored_bytes);
    if (bytes == nullptr) {
      std::memset(rest.data(), 0, part_bytes);
    } else {
      std::memcpy(rest.data(), bytes + stored_bytes, part_bytes);
    }
    stored_bytes += part_bytes;
  }
}

void RecordCopier::start_writes(Lsn tail_lsn) {
  const StoreGeometry& geometry = context_.get_geometry();
  std::vector<std::vector<RecordEntry>> records(outputs_.size());
  for (const RecordMove& move : moves_) {
    if (move.state == RecordMove::State::kCopied)
      records[move.output_index].push_back(move.get_new_entry());
  }
  std::vector<StoreWrite> writes;
  for (std::size_t index = 0; index < outputs_.size(); ++index) {
    const auto [segment, stream] = outputs_[index];
    StoreAddress address = geometry.get_address(segment);
    for (TransferBuffer& chunk : output_bytes_[index].chunks) {
      const std::size_t size_bytes = chunk.bytes.size();
      writes.push_back({std::exchange(address, address + size_bytes), std::move(chunk)});
    }
    const SealedSegment sealed =
        describe_segment(context_, segment, stream, tail_lsn, std::move(records[index]));
    writes.push_back(sealed.summary);
    entries_.push_back(sealed.entry);
    if (sealed.summary.address == address) entries_.back().is_fully_written = 1;
  }
  output_bytes_.clear();
  write_.emplace(context_.io, limit_, writes);
}

std::optional<Status> RecordCopier::advance_writes(Lsn tail_lsn) {
  if (!write_) start_writes(tail_lsn);
  return write_->advance();
}

void RecordCopier::release_segments() {
  for (const Output& output : outputs_)
    context_.segments.release_segment(output.segment, /*is_unused=*/!write_);
}

}  // namespace pagepool
