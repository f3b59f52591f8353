#pragma once

#include "registry/service.h"
#include "supervisor/fork_process.h"
#include "supervisor/instance.h"
#include "supervisor/listeners.h"
#include "supervisor/log_pipe.h"
#include "supervisor/stall_policy.h"

namespace pagepool {

inline constexpr const char* kFileMonitorName = "file_monitor";
inline constexpr const char* kMetricsName = "metrics";
inline constexpr const char* kTlsProxyName = "tls_proxy";

// All that the supervisor knows of a role of which exactly one process runs.
struct ServiceDefinition {
  using Factory = Result<std::unique_ptr<Service>> (*)(Participant&, Waker&,
                                                       const RunningInstance&);

  Role role;
  ServiceId id;
  Factory create_service;
  ProcessKind process_kind;                           // Selects its stall policy.
  bool (*has_accepted_requests)(const SharedState&);  // Whether one is waiting for it.
};

extern const std::array<ServiceDefinition, kServiceCount> kServiceDefinitions;

[[nodiscard]] inline std::span<const ServiceDefinition> list_running_services(
    const SharedState& shared) {
  return std::span(kServiceDefinitions).first(count_running_services(shared.get_config()));
}

[[nodiscard]] const ServiceDefinition& get_service_definition(Role role);

// A service or worker attaches the segments and joins in the reserved slot `slot_index`.

[[nodiscard]] ProcessDefinition define_service(const RunningInstance& instance,
                                               const ServiceDefinition& service,
                                               SlotIndex slot_index);

[[nodiscard]] ProcessDefinition define_worker(const RunningInstance& instance, SlotIndex slot_index,
                                              int wake_pipe, int control_socket,
                                              const Passwords& passwords);

// Returns the processes without a slot: the logger first, then those that `listeners` require.
[[nodiscard]] std::vector<ProcessDefinition> define_auxiliaries(const RunningInstance& instance,
                                                                const LogPipe& log_pipe,
                                                                const Listeners& listeners,
                                                                const TlsFiles& tls_files);

}  // namespace pagepool
