#include "truck/agent/io/elastic_executor.h"

#include <condition_variable>
#include <deque>
#include <thread>

#include "os/runtime/thread_attributes.h"

namespace haul::agent {
namespace {

constexpr std::size_t kMaxThreadCount = 128;
constexpr Duration kStopTimeout = 2s;

}  // namespace

class ElasticExecutor::Pool : public std::enable_shared_from_this<Pool> {
 public:
  explicit Pool(runtime::EventLoop& loop) : loop_(&loop) {}

  void add_job(runtime::Callback job) {
    std::unique_lock lock(mutex_);
    if (loop_ == nullptr) return;
    jobs_.push_back(std::move(job));
    if (threads_.size() < std::min(running_count_ + jobs_.size(), kMaxThreadCount)) {
      threads_.emplace_back([self = shared_from_this()] { self->run_jobs(); });
    }
    lock.unlock();
    job_condition_.notify_one();
  }

  // A job takes all waiting descriptors, so that a burst of them starts few threads.
  void close_descriptor(FileDescriptor descriptor) {
    std::vector<FileDescriptor> closed_descriptors;
    std::unique_lock lock(mutex_);
    descriptors_.push_back(std::move(descriptor));
    // A file that was handed over to another agent has outlived the threads.
    if (loop_ == nullptr) return closed_descriptors.swap(descriptors_);
    if (descriptors_.size() > 1) return;
    lock.unlock();
    add_job([this] {
      std::vector<FileDescriptor> descriptors;
      const std::scoped_lock job_lock(mutex_);
      descriptors.swap(descriptors_);
    });
  }

  void post_completion(runtime::Callback completion) {
    const std::scoped_lock lock(mutex_);
    if (loop_ != nullptr) loop_->post(std::move(completion));
  }

  bool stop(Duration timeout) {
    std::unique_lock lock(mutex_);
    loop_ = nullptr;
    const std::deque<runtime::Callback> discarded_jobs = std::exchange(jobs_, {});
    job_condition_.notify_all();
    const bool has_finished =
        idle_condition_.wait_for(lock, timeout, [this] { return running_count_ == 0; });
    lock.unlock();
    for (std::thread& thread : std::exchange(threads_, {}))
      has_finished ? thread.join() : thread.detach();
    return has_finished;
  }

 private:
  void run_jobs() {
    runtime::set_thread_name("haul-spool");
    std::unique_lock lock(mutex_);
    while (true) {
      job_condition_.wait(lock, [this] { return loop_ == nullptr || !jobs_.empty(); });
      if (loop_ == nullptr) return idle_condition_.notify_one();
      runtime::Callback job = std::move(jobs_.front());
      jobs_.pop_front();
      ++running_count_;
      lock.unlock();
      std::exchange(job, nullptr)();
      lock.lock();
      --running_count_;
    }
  }

  std::mutex mutex_;
  std::condition_variable job_condition_;
  std::condition_variable idle_condition_;
  runtime::EventLoop* loop_;  // Null once the pool has stopped.
  std::deque<runtime::Callback> jobs_;
  std::vector<FileDescriptor> descriptors_;
  std::size_t running_count_ = 0;
  std::vector<std::thread> threads_;
};

ElasticExecutor::ElasticExecutor(runtime::EventLoop& loop) : pool_(std::make_shared<Pool>(loop)) {}

ElasticExecutor::~ElasticExecutor() { pool_->stop(kStopTimeout); }

bool ElasticExecutor::stop(Duration timeout) { return pool_->stop(timeout); }

void ElasticExecutor::submit(std::function<void()> job, std::function<void()> completion) {
  pool_->add_job(
      [pool = pool_.get(), job = std::move(job), completion = std::move(completion)]() mutable {
        std::exchange(job, nullptr)();
        pool->post_completion(std::move(completion));
      });
}

std::function<void(FileDescriptor)> ElasticExecutor::make_descriptor_closer() const {
  return std::bind_front(&Pool::close_descriptor, pool_);
}

}  // namespace haul::agent
