#include "access/read_engines.h"

#include <algorithm>

namespace pagepool {

Result<ReadEngines::Entry> ReadEngines::create_entry() const {
  const QueueDepth depth(kQueueDepth / 2, kQueueDepth);
  Entry entry;
  entry.completions.reserve(kQueueDepth);
  if (owner_ == EngineOwner::kApplication) {
    entry.engine = create_application_io_engine(backend_, depth);
  } else {
    PAGEPOOL_ASSIGN(entry.engine, create_io_engine(backend_, depth));
  }
  return entry;
}

Status ReadEngines::create_first_engine() {
  PAGEPOOL_ASSIGN(Entry entry, create_entry());
  if (engines_.empty()) engines_.emplace_back();
  engines_.front() = std::move(entry);
  return {};
}

bool ReadEngines::try_add_engine() try {
  Result<Entry> entry = create_entry();
  if (!entry || entry->engine->get_descriptor() < 0) return false;  // A stuck read would block.
  engines_.push_back(std::move(*entry));
  return true;
} catch (const std::bad_alloc&) {
  return false;
}

// If no further engine can be created, the request waits in the queue of the last one.
IoEngine& ReadEngines::acquire_engine() {
  auto entry = std::ranges::find_if(
      engines_, [](const Entry& other) { return other.request_count < kQueueDepth; });
  if (entry == engines_.end()) {
    try_add_engine();
    entry = std::prev(engines_.end());
  }
  ++entry->request_count;
  return *entry->engine;
}

void ReadEngines::submit_requests() {
  for (const Entry& entry : engines_) {
    if (entry.request_count != 0) entry.engine->submit_requests();
  }
}

void ReadEngines::reap_completions(std::vector<IoCompletion>& completions) {
  completions.clear();
  for (Entry& entry : engines_) {
    if (entry.request_count == 0 && &entry != engines_.data()) continue;
    entry.engine->reap_completions(entry.completions);
    entry.request_count -= entry.completions.size();
    completions.insert(completions.end(), entry.completions.begin(), entry.completions.end());
  }
}

bool ReadEngines::drain_requests() {
  for (Entry& entry : engines_) {
    entry.engine->reap_completions(entry.completions);
    entry.request_count -= entry.completions.size();
  }
  return is_idle();
}

bool ReadEngines::is_idle() const {
  return std::ranges::all_of(engines_, [](const Entry& entry) { return entry.request_count == 0; });
}

bool ReadEngines::has_local_completions() const {
  return std::ranges::any_of(
      engines_, [](const Entry& entry) { return entry.engine->has_local_completions(); });
}

bool ReadEngines::needs_polling() const {
  return engines_.size() > 1 &&
         std::any_of(engines_.begin() + 1, engines_.end(),
                     [](const Entry& entry) { return entry.request_count != 0; });
}

}  // namespace pagepool
