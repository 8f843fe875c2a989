// Random packet loss: independent, or in bursts by a two-state Gilbert model.
#pragma once

#include "base/random.h"

namespace haul::emulator {

// Every packet in the bad state is lost, and none in the good state.
class LossModel {
 public:
  LossModel(double mean_loss, double mean_burst_length)
      : loss_after_delivery_(mean_loss), loss_after_loss_(mean_loss) {
    // Independent losses already have a mean burst length of 1 / (1 - mean_loss).
    if (mean_burst_length * (1 - mean_loss) <= 1) return;
    loss_after_delivery_ = mean_loss / (mean_burst_length * (1 - mean_loss));
    loss_after_loss_ = 1 - 1 / mean_burst_length;
  }

  bool draw_loss(RandomSource& random) {
    if (loss_after_delivery_ == 0) return false;
    is_bad_state_ = random.draw_bool(is_bad_state_ ? loss_after_loss_ : loss_after_delivery_);
    return is_bad_state_;
  }

 private:
  double loss_after_delivery_;
  double loss_after_loss_;
  bool is_bad_state_ = false;
};

}  // namespace haul::emulator
