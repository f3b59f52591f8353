#pragma once

#include "layout/shared_state.h"
#include "server/metrics/metrics_writer.h"

namespace pagepool {

// Writes the latency histograms, and the counters of the slow log and of background work.
void write_latency_metrics(MetricsWriter& writer, const SharedState& shared);

}  // namespace pagepool
