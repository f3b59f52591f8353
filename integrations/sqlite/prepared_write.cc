#include "sqlite/prepared_write.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <filesystem>
#include <pagepool/sqlite_format.hpp>
#include <random>
#include <utility>
#include <vector>

#include "sqlite/sqlite_error.h"

namespace pagepool::sqlite {
namespace {

constexpr std::size_t kSocketPathFieldBytes = 1024;

struct RecordHeader {
  std::uint64_t decision_id;
  std::array<char, kSocketPathFieldBytes> coordinator_socket_path;
  std::array<char, kSocketPathFieldBytes> own_socket_path;
  CreationTime coordinator_creation_time;  // Of its volume directory.
};

// The page's bytes follow.
struct RecordEntry {
  std::uint64_t volume_id;
  std::uint64_t page_number;
  std::uint64_t replaced_version;
};

std::string get_decision_name(std::uint64_t decision_id) {
  return fmt::format("sqlite-decision.{:016x}", decision_id);
}

// SQLite's generator repeats in the children of fork().
std::uint64_t generate_decision_id() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

// The result points into `contents`, the bytes of a record.
std::vector<pagepool_page> list_record_pages(std::span<std::byte> contents,
                                             std::size_t page_size_bytes) {
  std::vector<pagepool_page> pages;
  for (std::size_t offset = sizeof(RecordHeader);
       offset + sizeof(RecordEntry) + page_size_bytes <= contents.size();
       offset += sizeof(RecordEntry) + page_size_bytes) {
    RecordEntry entry{};
    std::memcpy(&entry, &contents[offset], sizeof(entry));
    pages.push_back({static_cast<std::uint32_t>(entry.volume_id), entry.page_number,
                     &contents[offset + sizeof(entry)], entry.replaced_version});
  }
  return pages;
}

// Whether the pages of a record were applied, or a later commit has made it void.
bool has_outdated_version(ThreadHandle& handle, std::span<const pagepool_page> pages) {
  return std::ranges::any_of(pages, [&](const pagepool_page& page) {
    std::uint64_t page_count = 0;
    return pagepool_get_volume_size(handle->get(), page.volume_id, &page_count) ==
               PAGEPOOL_NOT_FOUND ||
           read_page_version(*handle, page.volume_id, page.page_number) != page.version;
  });
}

}  // namespace

PreparedWrite::PreparedWrite(ThreadHandle handle, std::uint32_t database_id, Target target)
    : handle_(std::move(handle)),
      database_id_(database_id),
      target_(target),
      record_name_(get_sqlite_record_name(database_id, target == Target::kWal)) {}

PageImage PreparedWrite::store_record(const ThreadHandle& coordinator, PageBatch batch) {
  // The extension of 0.4.0 ignores the record. Its commit changes page 1, which voids the record.
  const auto is_first_page = [this](const PageImage& image) {
    return image.volume_id == database_id_ && image.page_number == 1;
  };
  if (target_ == Target::kDatabase && std::ranges::none_of(batch, is_first_page)) {
    batch.push_back({database_id_, 1, std::vector<std::byte>(batch.front().bytes.size())});
    handle_->read_page(database_id_, 1, batch.back().bytes.data());
  }
  RecordHeader header{.decision_id = generate_decision_id()};
  coordinator.get_socket_path().copy(header.coordinator_socket_path.data(),
                                     kSocketPathFieldBytes - 1);
  get_socket_path().copy(header.own_socket_path.data(), kSocketPathFieldBytes - 1);
  decision_ = Decision{coordinator, get_decision_name(header.decision_id)};
  header.coordinator_creation_time =
      get_directory_identity(decision_->coordinator->get()).creation_time;
  VolumeFile decision(coordinator, decision_->volume_name);
  decision.set_size(1);
  PageImage decision_header = decision.copy_changes().front();

  VolumeFile record(handle_, record_name_);
  record.delete_volume();
  record.set_names_other_instance();
  record.write_bytes(0, std::as_bytes(std::span(&header, 1)));
  for (const PageImage& image : batch) {
    const RecordEntry entry{image.volume_id, image.page_number,
                            read_page_version(*handle_, image.volume_id, image.page_number)};
    record.write_bytes(record.get_size(), std::as_bytes(std::span(&entry, 1)));
    record.write_bytes(record.get_size(), image.bytes);
  }
  record.flush_changes();
  return decision_header;
}

void PreparedWrite::apply_pages(PageBatch& batch) {
  std::vector<pagepool_page> pages = list_pages(batch);
  write_pages_durably(handle_, pages);
}

// A record that remains is harmless: its versions are outdated, or its decision is never set.
void PreparedWrite::delete_volumes() noexcept {
  log_exceptions([this] {
    if (decision_) VolumeFile(decision_->coordinator, decision_->volume_name).delete_volume();
  });
  log_exceptions([this] { VolumeFile(handle_, record_name_).delete_volume(); });
}

bool PreparedWrite::has_committed_decision() {
  const std::string& socket_path = decision_->coordinator.get_socket_path();
  try {
    // The decision's write can be in flight or undecided.
    const int result = pagepool_wait_for_writes(decision_->coordinator->get());
    if (result != PAGEPOOL_IO_ERROR) throw_on_error(result);
    if (VolumeFile(decision_->coordinator, decision_->volume_name).get_size() != 0) return true;
    if (result == PAGEPOOL_OK) return false;
  } catch (const std::exception& error) {
    throw SqliteError(
        SQLITE_IOERR,
        fmt::format("the server at {} decides an unfinished commit of this database, and cannot be "
                    "asked: {}; start it, or if its data is lost, delete volume '{}' to roll this "
                    "database back",
                    socket_path, error.what(), record_name_));
  }
  throw UndecidedError(
      SQLITE_IOERR, fmt::format("the server at {} decides an unfinished commit of this database, "
                                "and its log cannot be written; repair its disk",
                                socket_path));
}

// The decision volume is created before the record. So its absence means a rollback only in the
// directory that had it: another instance or an older copy may have taken the socket path.
bool PreparedWrite::has_original_coordinator(CreationTime creation_time) {
  return decision_->coordinator->find_volume(decision_->volume_name) ||
         (creation_time != CreationTime() &&
          creation_time == get_directory_identity(decision_->coordinator->get()).creation_time);
}

bool PreparedWrite::recover_record() try {
  if (!handle_->find_volume(record_name_)) return false;
  VolumeFile record(handle_, record_name_);
  std::vector<std::byte> contents(record.get_size());
  record.read_bytes(0, contents);
  bool is_applied = false;
  if (RecordHeader header{}; contents.size() >= sizeof(header)) {
    std::memcpy(&header, contents.data(), sizeof(header));
    header.coordinator_socket_path.back() = header.own_socket_path.back() = '\0';
    const char* const socket_path = header.coordinator_socket_path.data();
    // The backups of two instances are from different instants, so each is restored by itself.
    const bool is_restored = !record.names_other_instance();
    if (is_restored && !std::filesystem::exists(socket_path)) {
      delete_volumes();
      return false;
    }
    decision_ = Decision{ThreadHandle(socket_path), get_decision_name(header.decision_id)};
    std::vector<pagepool_page> pages =
        list_record_pages(contents, handle_->get_info().page_size_bytes);
    if (has_committed_decision()) {
      is_applied = write_pages_if_unchanged(handle_, pages);
    } else if (!is_restored && !has_original_coordinator(header.coordinator_creation_time) &&
               !has_outdated_version(handle_, pages)) {
      throw SqliteError(
          SQLITE_IOERR,
          fmt::format("the server at {} has another data directory than the one that decides an "
                      "unfinished commit of this database; start that one there, or if its data is "
                      "lost, delete volume '{}' to roll this database back",
                      socket_path, record_name_));
    }
    // This instance may be a copy, whose original still needs the decision.
    if (get_socket_path() != header.own_socket_path.data()) decision_.reset();
  }
  delete_volumes();
  return is_applied;
} catch (const Exception& error) {
  if (error.get_error_code() != PAGEPOOL_NOT_FOUND) throw;
  return false;  // Another reader has recovered it.
}

}  // namespace pagepool::sqlite
