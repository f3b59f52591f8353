#pragma once

#include <fmt/format.h>

#include <array>
#include <cstdint>
#include <string>

#include "base/page_key.h"

namespace pagepool {

using InstanceId = std::array<std::uint8_t, 16>;

[[nodiscard]] inline std::string format_instance_id(const InstanceId& instance_id) {
  return fmt::format("{:02x}", fmt::join(instance_id, ""));
}

[[nodiscard]] inline std::string get_pages_file_name(VolumeId volume_id) {
  return std::to_string(volume_id) + ".pages";
}

[[nodiscard]] inline std::string get_checksums_file_name(VolumeId volume_id) {
  return std::to_string(volume_id) + ".checksums";
}

[[nodiscard]] inline std::string get_store_file_name(std::uint32_t file_index) {
  return "store." + std::to_string(file_index);
}

// The files of one instance. docs/formats.md specifies their contents.
struct DataPaths {
  [[nodiscard]] std::string get_manifest_path() const { return data_directory + "/manifest"; }
  [[nodiscard]] std::string get_log_path() const { return log_directory + "/wal"; }
  [[nodiscard]] std::string get_commit_path() const { return log_directory + "/wal_commit"; }
  [[nodiscard]] std::string get_catalog_path(int copy_index) const {
    return data_directory + "/catalog." + std::to_string(copy_index);
  }
  [[nodiscard]] std::string get_spare_path() const { return data_directory + "/spare"; }
  [[nodiscard]] std::string get_spare_index_path() const { return data_directory + "/spare_index"; }
  [[nodiscard]] std::string get_terms_path() const { return data_directory + "/terms"; }
  [[nodiscard]] std::string get_lock_epoch_path() const { return data_directory + "/lock_epoch"; }
  [[nodiscard]] std::string get_history_path() const { return data_directory + "/history"; }
  [[nodiscard]] std::string get_hot_pages_path() const { return data_directory + "/hot_pages"; }
  [[nodiscard]] std::string get_lock_path() const { return data_directory + "/lock"; }
  [[nodiscard]] std::string get_reserve_path() const { return data_directory + "/reserve"; }
  [[nodiscard]] std::string get_segment_path() const { return data_directory + "/segment"; }
  [[nodiscard]] std::string get_starts_path() const { return data_directory + "/starts"; }
  [[nodiscard]] std::string get_state_record_path() const {
    return data_directory + "/state_directory";
  }
  [[nodiscard]] std::string get_initial_volumes_path() const {
    return data_directory + "/initial_volumes";
  }
  [[nodiscard]] std::string get_socket_path() const { return data_directory + "/pagepool.sock"; }
  // Created with mode 0700. Its files have mode 0644, so the directory alone controls access.
  [[nodiscard]] std::string get_volume_directory() const { return data_directory + "/volumes"; }
  [[nodiscard]] std::string get_pages_path(VolumeId volume_id) const {
    return get_volume_directory() + "/" + get_pages_file_name(volume_id);
  }
  [[nodiscard]] std::string get_checksums_path(VolumeId volume_id) const {
    return get_volume_directory() + "/" + get_checksums_file_name(volume_id);
  }
  // In that directory, because an attached process can open files only there.
  [[nodiscard]] std::string get_store_path(std::uint32_t file_index) const {
    return get_volume_directory() + "/" + get_store_file_name(file_index);
  }
  // It has the name of the ring, until an upgrade needs both files.
  [[nodiscard]] std::string get_log_segments_path() const { return get_log_path(); }

  std::string data_directory;
  std::string log_directory;
  std::string witness_path;  // Empty if there is no witness file.
  // --data-dir before its symbolic links were resolved, or empty.
  std::string configured_directory;
  std::string state_directory;  // If it is empty, that of the last start applies.
};

}  // namespace pagepool
