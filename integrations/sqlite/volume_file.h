#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sqlite/thread_handle.h"

namespace pagepool::sqlite {

// How often an operation is tried while restarts of the server leave its outcome unknown.
inline constexpr int kMaxAttemptCount = 8;

[[nodiscard]] constexpr std::uint64_t count_units(std::uint64_t size_bytes,
                                                  std::uint64_t unit_bytes) {
  return (size_bytes + unit_bytes - 1) / unit_bytes;
}

struct PageImage {
  std::uint32_t volume_id;
  std::uint64_t page_number;
  std::vector<std::byte> bytes;
};

using PageBatch = std::vector<PageImage>;
using PageWriter = std::function<void(std::span<pagepool_page>)>;

// One atomic write, which is repeated if a restart of the server interrupts it.
void write_pages_durably(ThreadHandle& handle, std::span<pagepool_page> pages);
// The same, but returns false if a page has another version or no longer exists.
[[nodiscard]] bool write_pages_if_unchanged(ThreadHandle& handle, std::span<pagepool_page> pages);
// Returns 0 if the page does not exist.
[[nodiscard]] std::uint64_t read_page_version(const ThreadHandle::Call& handle,
                                              std::uint32_t volume_id, std::uint64_t page_number);
// The result points into `batch`.
[[nodiscard]] std::vector<pagepool_page> list_pages(PageBatch& batch);

// A file of bytes in a volume: page 0 holds its size, and its contents start at page 1. Changes
// stay in private memory until flush_changes() stores all of them in one atomic, durable write.
// A missing volume is an empty file. The caller excludes other writers. Failures throw.
class VolumeFile {
 public:
  struct ByteRange {
    std::uint64_t first_offset;
    std::uint64_t end_offset;
  };

  // When the changes outgrow one write, `before_spill` is called and then they are flushed.
  VolumeFile(
      ThreadHandle handle, std::string volume_name, std::function<void()> before_spill = [] {});
  VolumeFile(const VolumeFile&) = delete;
  VolumeFile& operator=(const VolumeFile&) = delete;

  [[nodiscard]] bool has_volume() { return get_metadata().volume_id.has_value(); }
  [[nodiscard]] bool has_changes() const { return has_new_size_ || !changed_pages_.empty(); }
  [[nodiscard]] std::uint64_t get_size() { return get_metadata().size_bytes; }

  // Returns the same file without the changes.
  [[nodiscard]] VolumeFile open_stored_file() const { return {*this, bound_volume_id_}; }
  [[nodiscard]] std::vector<ByteRange> list_changed_ranges() const;

  // Makes this the journal or the WAL of `database`, which is bound and outlives the object. It
  // then refuses to use, create or delete a volume whose name may now belong to another database.
  void set_database(VolumeFile& database) { database_ = &database; }
  // Like has_volume(), but deletes a volume that a deleted database has left, and throws for one
  // that is a database or belongs to another.
  [[nodiscard]] bool verify_owner();
  [[nodiscard]] bool is_database();

  // The fields of SqliteFileHeader, which are stored with the next change of the size.
  [[nodiscard]] bool names_other_instance() { return get_metadata().names_other_instance; }
  void set_names_other_instance() { get_metadata().names_other_instance = true; }
  [[nodiscard]] std::uint64_t get_owner_id() { return get_metadata().owner_id; }
  void set_owner_id(std::uint64_t owner_id) { get_metadata().owner_id = owner_id; }

  // Returns how many bytes precede the end of the file, and zeroes the rest of `destination`.
  std::size_t read_bytes(std::uint64_t offset_bytes, std::span<std::byte> destination);
  void write_bytes(std::uint64_t offset_bytes, std::span<const std::byte> source);
  void set_size(std::uint64_t size_bytes);

  // Spills now if a write of `size_bytes` could.
  void avoid_spill(std::size_t size_bytes);
  void flush_changes();
  // The same with another function for the write, whose last page has the highest number.
  void flush_changes(const PageWriter& write_pages);
  // Stores all changes but those of the pages that overlap `range`.
  void flush_changes_outside(ByteRange range);
  // Reserves the space for the changes, and returns what flush_changes() would write.
  [[nodiscard]] PageBatch copy_changes();
  // Call it once that copy is stored. Only a later truncation remains as a change.
  void forget_copied_changes();
  [[nodiscard]] std::size_t count_changed_pages() const {
    return changed_pages_.size() + (has_new_size_ ? 1 : 0);
  }
  // Makes later reads of pages use `handle`, which outlives the object.
  void set_read_handle(ThreadHandle& handle) { read_handle_ = &handle; }
  // Also forgets the size and the volume, so the next call sees what other processes have stored.
  void discard_changes() noexcept;
  // Makes the next call see the stored size, unless there are changes.
  void refresh_size() {
    if (!has_changes()) metadata_.reset();
  }
  // Extends the volume, so that storing a file of `size_bytes` needs no more disk space.
  void reserve_bytes(std::uint64_t size_bytes) { reserve_pages(count_pages(size_bytes)); }

  // Creates the volume unless it exists, and returns its id. The name is not looked up again, so
  // the deletion of the volume becomes an error.
  std::uint32_t bind_volume();
  [[nodiscard]] std::uint32_t get_bound_volume_id() const { return bound_volume_id_.value(); }
  [[nodiscard]] bool has_original_name() {
    return handle_->find_volume(volume_name_) == bound_volume_id_;
  }
  // Whether the volume of bind_volume() has another name, or another volume has its name.
  [[nodiscard]] bool has_lost_name();
  // A missing volume is no error.
  void delete_volume();

 private:
  struct Metadata {
    std::optional<std::uint32_t> volume_id;
    std::uint64_t size_bytes = 0;
    bool names_other_instance = false;
    std::uint64_t owner_id = 0;
  };

  VolumeFile(const VolumeFile& other, std::optional<std::uint32_t> bound_volume_id);

  Metadata& get_metadata();
  void require_database_name();
  void spill_unless_pages_fit(std::size_t page_count);
  [[nodiscard]] std::vector<std::byte> make_header_page();
  // Returns the private copy of a page, which has the page's contents if `needs_contents`.
  std::byte* get_changed_page(std::uint64_t page_number, bool needs_contents);
  [[nodiscard]] std::uint64_t count_pages(std::uint64_t size_bytes) const;
  [[nodiscard]] std::uint64_t get_used_page_count() { return count_pages(get_size()); }
  void reserve_pages(std::uint64_t page_count);

  ThreadHandle handle_;
  ThreadHandle* read_handle_ = &handle_;
  std::string volume_name_;
  VolumeFile* database_ = nullptr;
  std::function<void()> before_spill_;
  std::size_t page_size_bytes_;
  std::optional<std::uint32_t> bound_volume_id_;
  std::optional<Metadata> metadata_;
  bool has_new_size_ = false;
  std::uint64_t copied_size_bytes_ = 0;                            // At the last copy_changes().
  std::map<std::uint64_t, std::vector<std::byte>> changed_pages_;  // By page number.
};

}  // namespace pagepool::sqlite
