#pragma once

#include <vector>

#include "layout/shared_state.h"
#include "platform/address_range.h"
#include "platform/file_descriptor.h"

namespace pagepool {

// One process's mapping of the control segment and, directly after it, of the growing tables.
class ControlMemory {
 public:
  // Creates the segment and the tables' files, and writes the header.
  static Result<ControlMemory> create(const InstanceConfig& config);

  // A server process keeps `table_descriptors` open. With `is_attached_process` the caller may
  // close them, and SharedState::nodes has only as many elements as the process has addresses for.
  static Result<ControlMemory> attach(int segment_id, const TableDescriptors& table_descriptors,
                                      bool is_attached_process);

  // For a child of fork(), which does not inherit the mappings.
  void abandon() { addresses_.abandon(); }

  [[nodiscard]] const SharedState& get_state() const { return state_; }
  [[nodiscard]] int get_segment_id() const { return segment_id_; }

 private:
  ControlMemory(AddressRange addresses, int segment_id, const SharedState& state)
      : addresses_(std::move(addresses)), segment_id_(segment_id), state_(state) {}

  Status map_tables(const TableDescriptors& table_descriptors);

  AddressRange addresses_;
  int segment_id_;
  SharedState state_;
  std::vector<FileDescriptor> table_files_;  // Only in the creator.
};

}  // namespace pagepool
