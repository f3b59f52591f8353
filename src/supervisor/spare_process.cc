#include "supervisor/spare_process.h"

#include <set>

#include "platform/background_task.h"
#include "platform/io_engine.h"
#include "platform/socket.h"
#include "platform/wait.h"

namespace pagepool {
namespace {

std::set<int> list_descriptors_of_all_roles(const RunningInstance& instance,
                                            const Passwords& passwords) {
  std::set<int> descriptors;
  const auto add_descriptors = [&](const ProcessDefinition& definition) {
    descriptors.insert(definition.descriptors.begin(), definition.descriptors.end());
  };
  add_descriptors(define_worker(instance, /*slot_index=*/0, /*wake_pipe=*/-1, /*control_socket=*/-1,
                                passwords));
  for (const ServiceDefinition& service : kServiceDefinitions)
    add_descriptors(define_service(instance, service, /*slot_index=*/0));
  descriptors.erase(-1);
  return descriptors;
}

Result<ReceivedMessage> wait_for_activation(int socket, SpareAssignment& assignment) {
  while (true) {
    wait_until_readable({&socket, 1}, std::chrono::hours(1));
    auto message = receive_descriptors(socket, std::as_writable_bytes(std::span(&assignment, 1)));
    if (message || message.error().system_errno != EAGAIN) return message;
  }
}

Status run_spare(const RunningInstance& instance, const Passwords& passwords, int socket,
                 std::set<int> unused_descriptors) {
  reserve_task_threads();
  SpareAssignment assignment{};
  PAGEPOOL_ASSIGN(const ReceivedMessage message, wait_for_activation(socket, assignment));
  if (message.size_bytes == 0) return {};
  const auto [slot_index, role] = assignment;
  const ProcessDefinition definition =
      role == Role::kWorker ? define_worker(instance, slot_index, message.descriptors.at(0).get(),
                                            message.descriptors.at(1).get(), passwords)
                            : define_service(instance, get_service_definition(role), slot_index);
  for (const int descriptor : definition.descriptors) unused_descriptors.erase(descriptor);
  for (const int descriptor : unused_descriptors) ::close(descriptor);
  set_process_name(definition.name);
  disable_io_uring();  // It would need new kernel threads for its syncs.
  return definition.run();
}

}  // namespace

ProcessDefinition define_spare(const RunningInstance& instance, const Passwords& passwords,
                               int socket) {
  std::set<int> descriptors = list_descriptors_of_all_roles(instance, passwords);
  descriptors.insert(socket);
  return {.name = kSpareName,
          .descriptors = {descriptors.begin(), descriptors.end()},
          .run = [=, &instance,
                  &passwords] { return run_spare(instance, passwords, socket, descriptors); },
          .has_lock_releaser = true};
}

Status activate_spare(int socket, const SpareAssignment& assignment,
                      std::span<const int> descriptors) {
  return send_descriptors(socket, std::as_bytes(std::span(&assignment, 1)), descriptors);
}

}  // namespace pagepool
