#pragma once

#include <cstdint>

namespace pagepool {

// The only role that writes a field of shared memory once the instance has started.
enum class Owner : std::uint8_t {
  kAnyRole,
  kSupervisor,
  kFileMonitor,
  kWalWriter,
  kCheckpointer,
  kCoordinator,
};

// Complete only in a module whose CMakeLists.txt names the role in pagepool_grant_views(). Code
// outside the modules, such as a test, acts as every role.
template <Owner kOwner>
struct ViewGrantedToThisModule;

template <>
struct ViewGrantedToThisModule<Owner::kAnyRole> {};
#if !defined(PAGEPOOL_MODULE) || defined(PAGEPOOL_VIEW_SUPERVISOR)
template <>
struct ViewGrantedToThisModule<Owner::kSupervisor> {};
#endif
#if !defined(PAGEPOOL_MODULE) || defined(PAGEPOOL_VIEW_FILE_MONITOR)
template <>
struct ViewGrantedToThisModule<Owner::kFileMonitor> {};
#endif
#if !defined(PAGEPOOL_MODULE) || defined(PAGEPOOL_VIEW_WAL_WRITER)
template <>
struct ViewGrantedToThisModule<Owner::kWalWriter> {};
#endif
#if !defined(PAGEPOOL_MODULE) || defined(PAGEPOOL_VIEW_CHECKPOINTER)
template <>
struct ViewGrantedToThisModule<Owner::kCheckpointer> {};
#endif
#if !defined(PAGEPOOL_MODULE) || defined(PAGEPOOL_VIEW_COORDINATOR)
template <>
struct ViewGrantedToThisModule<Owner::kCoordinator> {};
#endif

// The permission to write what `kOwner` owns. Each such write takes one as a default argument, so
// it compiles only in that role's modules. A function of a lower module that writes on a role's
// behalf does the same, and passes its argument on.
template <Owner kOwner>
class RoleView {
 public:
#ifndef __clang__  // Clang would also check the default arguments that no call uses.
  constexpr RoleView() { static_assert(sizeof(ViewGrantedToThisModule<kOwner>) == 1); }
#endif
};

using SupervisorView = RoleView<Owner::kSupervisor>;
using WalWriterView = RoleView<Owner::kWalWriter>;
using CheckpointerView = RoleView<Owner::kCheckpointer>;
using CoordinatorView = RoleView<Owner::kCoordinator>;

}  // namespace pagepool
