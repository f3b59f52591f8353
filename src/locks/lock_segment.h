#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "base/result.h"
#include "locks/lock_table.h"
#include "platform/file_attributes.h"

namespace pagepool {

// An attachment to the segment of a LockTable. A child of fork() does not inherit it.
class LockSegment {
 public:
  // The next two take the attributes of the directory of pagepool_open_lock_descriptor(). Their
  // caller has locked the data directory.

  // Returns the tables that processes have kept from earlier starts, the latest first. No file
  // names them, so no file can be lost or outdated.
  static Result<std::vector<LockSegment>> list_tables(
      const std::array<std::uint8_t, 16>& instance_id, const FileAttributes& directory);
  static Result<LockSegment> create(const std::array<std::uint8_t, 16>& instance_id,
                                    const FileAttributes& directory);
  // If the segment no longer exists, the error's errno is EIDRM.
  static Result<LockSegment> attach(SegmentIdentity identity);

  // Gives access to exactly the users who can read `directory`.
  Status set_access(const FileAttributes& directory) const;
  // Gives the segment `segment_id` the same users as the table.
  Status copy_access(int segment_id) const;

  void abandon() { segment_.abandon(); }

  [[nodiscard]] SegmentIdentity get_identity() const { return identity_; }
  [[nodiscard]] LockTable& get_table() const {
    return *reinterpret_cast<LockTable*>(segment_.get_range().data());
  }

 private:
  LockSegment(SharedSegment segment, SegmentIdentity identity)
      : segment_(std::move(segment)), identity_(identity) {}

  SharedSegment segment_;
  SegmentIdentity identity_;
};

}  // namespace pagepool
