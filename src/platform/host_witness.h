#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "platform/atomic.h"
#include "platform/file.h"

namespace pagepool {

inline constexpr const char* kMappedWitnessDirectory = "/dev/shm/";

struct HostWitnessKey {
  std::string data_directory;  // It must exist.
  std::string instance_id;
  // Another path of that directory, or empty. Its links may lead to an older copy later.
  std::string configured_directory;
};

struct HostWitnessRecord {
  std::uint64_t epoch = 0;
  std::uint64_t acknowledged_lsn = 0;
};

struct StoredHostWitness {
  // No rollback of a disk can have changed that one.
  [[nodiscard]] bool has_mapped_file() const {
    return !paths.empty() && paths.front().starts_with(kMappedWitnessDirectory);
  }

  HostWitnessRecord record;  // The newest one, or zeros.
  std::vector<std::string> paths;
};

// Records on this host how far the instance at one path has got, in two files that a rollback of
// the instance's disks spares. The one in /dev/shm is mapped, so that an update is a single store.
// Its copy in /var/tmp outlasts a reboot. A file that cannot be created is omitted with a warning.
class HostWitness {
 public:
  HostWitness() = default;  // Records nothing.

  // Replaces both files, so a process of an earlier start cannot write them.
  [[nodiscard]] static HostWitness create(const HostWitnessKey& key, HostWitnessRecord record);

  // Does not block. It works in every child of fork().
  void store_acknowledged_lsn(std::uint64_t lsn) const {
    if (mapping_) mapping_->acknowledged_lsn.store_release(lsn);
  }

  [[nodiscard]] std::uint64_t get_acknowledged_lsn() const {
    return mapping_ ? mapping_->acknowledged_lsn.load() : 0;
  }

  // Writes the copy, without a sync, if it differs and is below `min_lsn`. A child needs
  // get_copy_descriptor() for that.
  Status update_copy(std::uint64_t min_lsn = UINT64_MAX) const;
  // Writes and syncs the copy, and with `includes_name` its directory.
  Status sync_copy(bool includes_name) const;
  // For a clean stop. Removes the file in /dev/shm once the copy is current.
  void remove_mapped_file() const;

  [[nodiscard]] bool has_copy() const { return mapping_ && get_copy_descriptor() >= 0; }
  // Returns -1 without a copy.
  [[nodiscard]] int get_copy_descriptor() const { return copy_.get_descriptor(); }

 private:
  struct MappedRecord {
    std::uint64_t epoch;
    Atomic<std::uint64_t> acknowledged_lsn;
  };

  Status map_file(const File& file);
  Status write_copy() const;

  std::shared_ptr<MappedRecord> mapping_;
  std::vector<std::string> mapped_paths_;
  File copy_;
};

// Ignores a file that is unreadable or that another user has created.
[[nodiscard]] StoredHostWitness read_host_witness(const HostWitnessKey& key);

Status remove_host_witness(const HostWitnessKey& key);

}  // namespace pagepool
