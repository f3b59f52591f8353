#pragma once

#include <string>
#include <vector>

#include "platform/host_witness.h"

// The files of a host witness in one directory, which other users and containers may share. Apart
// from make_witness_name(), these functions use no pinned path.
namespace pagepool {

struct WitnessFile {
  [[nodiscard]] bool has_other_data_directory(const HostWitnessName& name) const {
    return block.origin.data_directory_id != 0 &&
           block.origin.data_directory_id != name.origin.data_directory_id;
  }
  // Fails if a running server of another directory has this file.
  Status check_is_replaceable(const HostWitnessName& name) const;

  std::string path;
  HostWitnessBlock block;
  bool is_mapped = false;
  bool is_locked = false;
};

Result<HostWitnessName> make_witness_name(const HostWitnessKey& key);

// Omits a file that is unreadable or that another user has created.
[[nodiscard]] std::vector<WitnessFile> read_witness_files(const std::string& directory,
                                                          const HostWitnessName& name);

// Whether all names lead to `file`.
[[nodiscard]] bool has_witness_names(const std::string& directory, const HostWitnessName& name,
                                     const FileAttributes& file);

// Gives the names to a new file. The result holds a shared lock.
Result<File> replace_witness_file(const std::string& directory, const HostWitnessName& name,
                                  std::span<const std::byte> contents, bool is_durable);
inline Result<File> replace_witness_file(const std::string& directory, const HostWitnessName& name,
                                         const HostWitnessBlock& block) {
  return replace_witness_file(directory, name, std::as_bytes(std::span(&block, 1)),
                              /*is_durable=*/true);
}

}  // namespace pagepool
