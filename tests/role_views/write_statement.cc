// CMakeLists.txt compiles this with one module's definitions and one statement.
#include "pool/volume_table.h"
#include "registry/barrier.h"

namespace pagepool {

void run_statement(const SharedState& shared) {
  [[maybe_unused]] ControlHeader& header = *shared.header;
  STATEMENT;
}

}  // namespace pagepool
