// The base of a sequence of asynchronous steps that ends with one callback.
#pragma once

#include <memory>
#include <utility>

#include "server/storage/callback.h"

namespace haul::exporter {

// The pending callbacks own the operation. A derived class has a public start().
template <typename Result = void>
class Operation : public std::enable_shared_from_this<Operation<Result>> {
 public:
  using ResultCallback = storage::Callback<Result>;

  explicit Operation(ResultCallback callback) : callback_(std::move(callback)) {}

 protected:
  // A callback that passes its arguments to `step`.
  template <typename Step>
  auto bind_step(Step step) {
    return [self = this->shared_from_this(), step = std::move(step)](auto... arguments) mutable {
      step(std::move(arguments)...);
    };
  }

  // A callback that ends the operation with an error, and otherwise passes the value to `step`.
  template <typename Step>
  auto bind_success_step(Step step) {
    return bind_step([this, step = std::move(step)](auto result) mutable {
      if (!result) return finish(make_unexpected(std::move(result.error())));
      if constexpr (std::is_invocable_v<Step&>) {
        step();
      } else {
        step(std::move(*result));
      }
    });
  }

  void finish(Expected<Result> result) { std::exchange(callback_, nullptr)(std::move(result)); }

 private:
  ResultCallback callback_;
};

template <typename Derived, typename... Arguments>
void start_operation(Arguments&&... arguments) {
  std::make_shared<Derived>(std::forward<Arguments>(arguments)...)->start();
}

// Drops the value of a result.
template <typename Value>
Expected<> get_outcome(const Expected<Value>& result) {
  return result ? Expected<>() : make_unexpected(result.error());
}

}  // namespace haul::exporter
