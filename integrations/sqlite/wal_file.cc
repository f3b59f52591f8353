#include "sqlite/wal_file.h"

#include <algorithm>
#include <utility>

#include "sqlite/wal_checksum.h"

namespace pagepool::sqlite {
namespace {

constexpr std::size_t kMaxFrameBytes = kFrameHeaderBytes + 65536;

bool has_checksum(std::span<const std::byte> frame_header) {
  return std::ranges::any_of(frame_header.last(kWalSaltBytes + kWalChecksumBytes),
                             [](std::byte value) { return value != std::byte{0}; });
}

// The second word of a frame header, the database size, is 0 except in a commit frame.
bool is_commit_frame_header(std::span<const std::byte> bytes) {
  return bytes.size() == kFrameHeaderBytes &&
         std::ranges::count(bytes.subspan(4, 4), std::byte{0}) != 4;
}

}  // namespace

WalFile::WalFile(DatabaseFile& database, std::string volume_name)
    : OpenFile(database.get_handle(), std::move(volume_name)),
      database_(database),
      commits_(database.get_deferred_commits()) {
  get_contents().set_database(database_.get_contents());
  database_.set_wal(&get_contents());
}

VolumeFile& WalFile::get_current_contents() {
  VolumeFile& contents = get_contents();
  contents.set_read_handle(commits_.get_read_handle());
  contents.refresh_size();
  if (!has_bound_volume_ && contents.has_volume()) {
    contents.bind_volume();
    has_bound_volume_ = true;
  }
  return contents;
}

// SQLite reads a single checksum only to compute those of the following frames at a commit. After a
// rollback to a savepoint, versions before 3.50.2 start beyond the first frame that lacks one, even
// beyond the commit frame. A recovery would then discard this commit and all later ones.
void WalFile::complete_checksums(std::uint64_t checksum_offset,
                                 std::span<std::byte> last_checksum) {
  WalChecksum checksum(get_current_contents(), missing_checksum_offset_.value());
  WalChecksum::FrameHeader header{};
  while (checksum.get_frame_offset() < checksum_offset && !is_commit_frame_header(header)) {
    const std::uint64_t frame_offset = checksum.get_frame_offset();
    header = checksum.compute_next_header();
    write_bytes(frame_offset, header);
  }
  std::ranges::copy(std::span(header).last(kWalChecksumBytes), last_checksum.begin());
}

std::size_t WalFile::read_bytes(std::uint64_t offset_bytes, std::span<std::byte> destination) {
  if (destination.size() == kWalChecksumBytes &&
      missing_checksum_offset_.value_or(offset_bytes) < offset_bytes) {
    run_change([&] { complete_checksums(offset_bytes, destination); });
    return destination.size();
  }
  const std::size_t stored_bytes = get_current_contents().read_bytes(offset_bytes, destination);
  database_.require_unchanged_database();
  commits_.require_intact_snapshot();
  commits_.record_read_page(destination);
  return stored_bytes;
}

std::uint64_t WalFile::get_size() {
  const std::uint64_t size_bytes = get_current_contents().get_size();
  database_.require_unchanged_database();
  commits_.require_intact_snapshot();
  return size_bytes;
}

// A commit ends with the header and the page of its commit frame, in either order. If the
// transaction has overwritten one of its own frames, SQLite then writes the frame headers again
// with new checksums, the commit frame's last.
void WalFile::write_bytes(std::uint64_t offset_bytes, std::span<const std::byte> source) {
  database_.cancel_joint_commit();
  VolumeFile& contents = get_current_contents();
  // A joint commit must be able to keep this header back.
  if (is_commit_frame_header(source)) contents.avoid_spill(kMaxFrameBytes);
  contents.write_bytes(offset_bytes, source);
  commits_.record_written_page(source);
  if (is_commit_frame_header(source)) commits_.set_has_commit_frame(true);
  if (source.size() == kFrameHeaderBytes) {
    missing_checksum_offset_ =
        std::min(missing_checksum_offset_.value_or(offset_bytes), offset_bytes);
    if (has_checksum(source)) missing_checksum_offset_.reset();
    if (commit_frame_offset_ == offset_bytes && !is_commit_frame_header(source))
      commit_frame_offset_.reset();
  }
  if (offset_bytes == 0) {
    is_first_commit_ = true;
    commit_frame_offset_.reset();
  } else if (is_commit_frame_header(source) &&
             commit_frame_offset_.value_or(offset_bytes) != offset_bytes) {
    is_first_commit_ = false;
  }
  const bool follows_its_page =
      std::exchange(last_write_offset_, offset_bytes) == offset_bytes + kFrameHeaderBytes;
  const bool is_end_of_commit =
      is_commit_frame_header(source)
          ? std::exchange(commit_frame_offset_, offset_bytes) == offset_bytes || follows_its_page
          : commit_frame_offset_ == offset_bytes - kFrameHeaderBytes;
  if (is_end_of_commit && !missing_checksum_offset_) store_commit();
}

// The index header of an empty WAL is the same in every state of the database. If a loss emptied
// the WAL, a connection could therefore keep an outdated page cache. So the first commit is
// durable.
void WalFile::store_commit() {
  const bool may_defer = database_.may_defer_commit() && !is_first_commit_;
  if (!may_defer) commits_.require_attached_snapshots(PAGEPOOL_COMMIT_DURABLE);
  if (database_.prepare_wal_commit(commit_frame_offset_.value(), may_defer)) return;
  if (!may_defer) return sync_file();
  get_contents().flush_changes([this](auto pages) { commits_.write_pages(pages); });
}

void WalFile::abandon_changes() noexcept {
  database_.abort_joint_commit();
  get_contents().discard_changes();
  commits_.set_has_commit_frame(false);
}

void WalFile::set_size(std::uint64_t size_bytes) {
  if (database_.has_prepared_commit()) return get_contents().set_size(size_bytes);
  get_current_contents().set_size(size_bytes);
  sync_file();
}

void WalFile::sync_file() {
  if (database_.has_prepared_commit()) return database_.sync_prepared_commit();
  commits_.require_durable_writes();
  get_current_contents().flush_changes();
}

}  // namespace pagepool::sqlite
