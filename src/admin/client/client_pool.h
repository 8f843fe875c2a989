// Runs many calls of the admin API at once.
#pragma once

#include <algorithm>
#include <atomic>
#include <deque>
#include <future>
#include <vector>

#include "admin/client/client.h"

namespace haul::admin {

// Keeps its connections between calls.
class ClientPool {
 public:
  ClientPool(const Client& client, std::size_t size) : clients_(size, client) {}

  // Calls `job` for each index below `job_count`, on several threads, and returns after the last.
  void run_jobs(std::size_t job_count, const std::function<void(Client&, std::size_t)>& job) {
    std::atomic<std::size_t> next_index = 0;
    const auto run_worker = [&](Client& client) {
      for (std::size_t index = next_index++; index < job_count; index = next_index++)
        job(client, index);
    };
    std::vector<std::future<void>> workers;
    for (std::size_t index = 0; index < std::min(job_count, clients_.size()); ++index)
      workers.push_back(std::async(std::launch::async, run_worker, std::ref(clients_[index])));
    for (std::future<void>& worker : workers) worker.get();
  }

 private:
  std::deque<Client> clients_;
};

}  // namespace haul::admin
