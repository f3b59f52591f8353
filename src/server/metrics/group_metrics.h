#pragma once

#include "layout/shared_state.h"
#include "server/metrics/metrics_writer.h"

namespace pagepool {

// Writes nothing for an instance without a group.
void write_group_metrics(MetricsWriter& writer, const SharedState& shared);

}  // namespace pagepool
