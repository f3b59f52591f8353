#include "server/worker/fault_attribution.h"

#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>

namespace pagepool {
namespace {

std::atomic<ConnectionRecord*> running_record = nullptr;
std::array<struct sigaction, NSIG> previous_actions;

void handle_fault(int signal_number, siginfo_t* information, void* /*context*/) {
  const bool is_from_kernel = information->si_code > 0;
  ConnectionRecord* record = running_record.exchange(nullptr);
  if (record != nullptr && (is_from_kernel || information->si_pid == ::getpid())) {
    const std::uint64_t request_sequence =
        record->commits[record->commit_count.load() % 2].state.request_sequence;
    record->fault_count.store(get_fault_count(*record, request_sequence) + 1);
    record->faulted_request_sequence.store(request_sequence);
  }
  ::sigaction(signal_number, &previous_actions[signal_number], nullptr);
  // After the return, a faulting instruction raises its signal again by itself.
  if (!is_from_kernel) ::raise(signal_number);
}

}  // namespace

void install_fault_handlers() {
  struct sigaction action {};
  action.sa_sigaction = handle_fault;
  action.sa_flags = SA_SIGINFO;
  for (const int signal_number : {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT}) {
    ::sigaction(signal_number, &action, &previous_actions[signal_number]);
  }
}

ScopedFaultAttribution::ScopedFaultAttribution(ConnectionRecord& record) {
  running_record.store(&record, std::memory_order_release);
}

ScopedFaultAttribution::~ScopedFaultAttribution() {
  running_record.store(nullptr, std::memory_order_release);
}

}  // namespace pagepool
