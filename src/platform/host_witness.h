#pragma once

#include <compare>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "platform/atomic.h"
#include "platform/file.h"
#include "platform/file_attributes.h"

// The host witness records how far the instance at one path has got, in two files that a rollback
// of the instance's disks spares. The one in /dev/shm is mapped, so that an update is a single
// store. Its *copy* in the state directory outlasts a reboot.
namespace pagepool {

inline constexpr const char* kMappedWitnessDirectory = "/dev/shm";
inline constexpr const char* kWitnessFilePrefix = "pagepool-witness-";

struct HostWitnessKey {
  std::string data_directory;  // It must exist.
  std::string instance_id;
  // Another path of that directory, or empty. Its links may lead to an older copy later.
  std::string configured_directory;
  std::string state_directory;
  std::string previous_state_directory;  // That of the last start.
};

struct HostWitnessRecord {
  // NOLINTNEXTLINE(modernize-use-nullptr): clang-tidy 14 reports the generated comparison with 0.
  auto operator<=>(const HostWitnessRecord&) const = default;

  std::uint64_t epoch = 0;
  std::uint64_t acknowledged_lsn = 0;
};

// Tells the instance from a restored backup of it at the same path in another container. Both
// fields are hashes of a directory's device and inode, and 0 in the files of release 0.5.0.
struct HostWitnessOrigin {
  std::uint32_t data_directory_id = 0;
  std::uint32_t state_directory_id = 0;
};

// The start of both files. Zeros follow, up to kBlockSizeBytes.
struct HostWitnessBlock {
  HostWitnessRecord record;
  HostWitnessOrigin origin;
};

// The names that a key resolves to. Their use needs no descriptor of the data directory.
struct HostWitnessName {
  FileAttributes owner;  // Root acts for the owner of the data directory.
  HostWitnessOrigin origin;
  std::string user_prefix;
  std::vector<std::string> file_names;  // Hard links of one file, for each path of the directory.
  std::vector<std::string> copy_directories;  // The state directory, and then earlier ones.
};

struct StoredHostWitness {
  // No rollback of a disk can have changed that one.
  [[nodiscard]] bool has_mapped_file() const {
    return !paths.empty() && paths.front().starts_with(std::string(kMappedWitnessDirectory) + '/');
  }

  HostWitnessRecord record;  // The newest one, or zeros.
  // A running server raises the copy before it acknowledges a batch, and can lower it again.
  HostWitnessRecord mapped_record;
  std::vector<std::string> paths;
};

// Its methods work in every child of fork().
class HostWitness {
 public:
  HostWitness() = default;  // Records nothing.

  // Replaces the mapped file, so a process of an earlier start cannot write it, or logs a warning.
  [[nodiscard]] static HostWitness create(const HostWitnessKey& key, HostWitnessRecord record);

  [[nodiscard]] bool is_enabled() const { return mapping_ != nullptr; }

  // These three do not block.
  void store_acknowledged_lsn(std::uint64_t lsn) const {
    if (mapping_) mapping_->acknowledged_lsn.store_release(lsn);
    if (recreated_mapping_) recreated_mapping_->acknowledged_lsn.store_release(lsn);
  }
  [[nodiscard]] std::uint64_t get_acknowledged_lsn() const {
    return mapping_ ? mapping_->acknowledged_lsn.load() : 0;
  }
  // Creates the mapped file again, and returns true, if it was removed or replaced. Only this
  // object then updates it.
  Result<bool> repair_mapped_file();

  [[nodiscard]] HostWitnessBlock make_block(std::uint64_t lsn) const {
    return {{epoch_, lsn}, name_.origin};
  }
  [[nodiscard]] const std::string& get_state_directory() const {
    return name_.copy_directories.front();
  }

  // The rest can block for as long as the state directory's disk does.

  // Replaces the copy by a new file, which no write to the previous one can reach. Then it removes
  // those in earlier state directories.
  Result<File> replace_copy(std::uint64_t lsn, bool is_durable = true) const {
    const HostWitnessBlock block = make_block(lsn);
    return replace_copy(std::as_bytes(std::span(&block, 1)), is_durable);
  }
  // `contents` start with a HostWitnessBlock. Zeros fill their last block.
  Result<File> replace_copy(std::span<const std::byte> contents, bool is_durable = true) const;
  // Whether `copy` still has its names.
  [[nodiscard]] bool is_copy_linked(const File& copy) const;
  // For the end of a start, once the wal_writer has exited. Leaves only a current copy, or else
  // the mapped file too. It writes the copy only if `is_copy_writable`.
  void store_final_record(bool is_copy_writable);
  // Takes its place before a restart, during which clients wait. It keeps the mapped file, and
  // writes the copy only if that would refuse the next start.
  void prepare_restart();

 private:
  struct MappedRecord {
    std::uint64_t epoch;
    Atomic<std::uint64_t> acknowledged_lsn;
  };

  // Maps anonymous memory if `file` is not open. The mapping keeps the lock of `file`.
  static Result<std::shared_ptr<MappedRecord>> map_record(const File& file);

  HostWitnessName name_;
  std::uint64_t epoch_ = 0;
  std::shared_ptr<MappedRecord> mapping_;
  std::shared_ptr<MappedRecord> recreated_mapping_;
  FileAttributes mapped_file_;
};

// Ignores a file that is unreadable or that another user has created.
[[nodiscard]] StoredHostWitness read_host_witness(const HostWitnessKey& key);

// Leaves the files that it cannot remove, and those of a running server of another directory.
void remove_host_witness(const HostWitnessKey& key);

}  // namespace pagepool
