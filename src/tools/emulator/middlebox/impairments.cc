// Stages that police, reorder or duplicate packets without reading them.
#include <deque>

#include "tools/emulator/middlebox/middlebox.h"
#include "tools/emulator/rate.h"

namespace haul::emulator {
namespace {

class Policer final : public Middlebox {
 public:
  explicit Policer(const PolicerConfig& config) : bucket_(config) {}

  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    if (packet.is_uplink() && !bucket_.take_tokens(context.now, packet.get_size())) {
      return context.count_action();
    }
    context.send_packet(std::move(packet));
  }

 private:
  TokenBucket bucket_;
};

class Reorder final : public Middlebox {
 public:
  explicit Reorder(const ReorderConfig& config) : config_(config) {}

  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    if (!includes_direction(config_.directions, packet.get_direction()) ||
        !context.random.draw_bool(config_.probability)) {
      return context.send_packet(std::move(packet));
    }
    delayed_packets_.push_back({context.now + config_.delay, std::move(packet)});
    context.count_action();
  }

  [[nodiscard]] Duration get_next_deadline() const override {
    return delayed_packets_.empty() ? Duration::max() : delayed_packets_.front().release_time;
  }

  void handle_timeout(MiddleboxContext& context) override {
    for (; get_next_deadline() <= context.now; delayed_packets_.pop_front()) {
      context.send_packet(std::move(delayed_packets_.front().packet));
    }
  }

 private:
  struct DelayedPacket {
    Duration release_time;
    TcpPacket packet;
  };

  ReorderConfig config_;
  std::deque<DelayedPacket> delayed_packets_;
};

class Duplicate final : public Middlebox {
 public:
  explicit Duplicate(const DuplicateConfig& config) : config_(config) {}

  void handle_packet(MiddleboxContext& context, TcpPacket packet) override {
    if (includes_direction(config_.directions, packet.get_direction()) &&
        context.random.draw_bool(config_.probability)) {
      context.send_packet(packet);
      context.count_action();
    }
    context.send_packet(std::move(packet));
  }

 private:
  DuplicateConfig config_;
};

}  // namespace

std::unique_ptr<Middlebox> make_middlebox(const PolicerConfig& config) {
  return std::make_unique<Policer>(config);
}

std::unique_ptr<Middlebox> make_middlebox(const ReorderConfig& config) {
  return std::make_unique<Reorder>(config);
}

std::unique_ptr<Middlebox> make_middlebox(const DuplicateConfig& config) {
  return std::make_unique<Duplicate>(config);
}

}  // namespace haul::emulator
