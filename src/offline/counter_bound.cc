#include "offline/counter_bound.h"

namespace pagepool {

Result<WitnessRecord> read_own_witness(const std::string& path, const InstanceId& instance_id) {
  PAGEPOOL_ASSIGN(const auto witness, read_witness(path));
  if (!witness || witness->instance_id == instance_id)
    return witness.value_or(WitnessRecord{instance_id});
  return make_error(ErrorCode::kInvalidArgument,
                    "the witness file '{}' belongs to another instance than instance_id={}; "
                    "correct --witness-file",
                    path, format_instance_id(instance_id));
}

}  // namespace pagepool
