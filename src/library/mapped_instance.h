#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "access/page_files.h"
#include "layout/control_memory.h"
#include "library/attach_exchange.h"
#include "library/process_local.h"
#include "registry/pool_mapping.h"
#include "registry/waker.h"

namespace pagepool::library {

// The chunks that a process keeps attached from one start of a server to the next. Each attach and
// detach takes a lock that all processes of the host share.
struct RetainedPool {
  ~RetainedPool() {
    if (addresses && !process.is_current()) addresses->abandon();
  }

  std::optional<AddressRange> addresses;
  std::vector<AttachedChunk> chunks;
  ProcessIdentity process;
};

// The segments and descriptors of one start of a server. All sessions of a process share them, and
// the last one unmaps them. A child of fork() may only destroy an inherited object.
struct MappedInstance {
  // Returns this process's mapping of the instance that sent `grant`, and creates it if necessary.
  static Result<std::shared_ptr<MappedInstance>> map_instance(
      AttachGrant grant, std::unique_ptr<RetainedPool> retained);

  // Takes the chunks of `instance`, which may then only be destroyed. Returns null if another
  // session uses it, or there is nothing to keep.
  static std::unique_ptr<RetainedPool> retain_pool(
      const std::shared_ptr<MappedInstance>& instance) noexcept;

  MappedInstance(ControlMemory control, AddressRange pool, std::vector<FileDescriptor> descriptors);
  ~MappedInstance();

  // Whether a descriptor is known to have been closed by the application.
  [[nodiscard]] bool has_lost_descriptors() const;

  SharedState shared;
  ProcessIdentity process;
  ControlMemory control_memory;
  AddressRange pool_addresses;
  PoolMapping mapping;
  PageFiles files;
  std::vector<FileDescriptor> service_events;  // Starts with one element per ServiceId.
  Waker waker;
};

}  // namespace pagepool::library
