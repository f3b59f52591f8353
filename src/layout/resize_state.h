#pragma once

namespace pagepool {

struct ResizeState {};

}  // namespace pagepool
