#include "io/exit_mark.h"

#include <linux/futex.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <future>
#include <mutex>
#include <random>
#include <thread>
#include <vector>

namespace tessdb {
namespace {

// A robust list belongs to one thread, and any thread opens and closes files. So a thread of its
// own has the list, and sleeps until the process ends.
class ExitMarkList {
 public:
  // It is never destroyed, because the kernel reads it at the exit.
  static ExitMarkList& get_instance() {
    static auto* const list = new ExitMarkList;
    return *list;
  }

  // A fault at the exit could fail, and would set the change time of the file. Hence the mlock.
  void add_mark(ExitMark& mark) {
    const std::scoped_lock lock(mutex_);
    if (thread_id_ == 0 || marks_.size() >= ROBUST_LIST_LIMIT || mlock(&mark, sizeof(mark)) != 0) {
      return;
    }
    mark = {head_->list.next, 0, process_tag_};
    std::atomic_signal_fence(std::memory_order_seq_cst);
    head_->list.next = reinterpret_cast<robust_list*>(&mark);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    mark.owner_thread = thread_id_;
    marks_.insert(marks_.begin(), &mark);
  }

  void remove_mark(ExitMark& mark) {
    const std::scoped_lock lock(mutex_);
    auto entry = std::ranges::find(marks_, &mark);
    if (entry == marks_.end()) {
      return;
    }
    mark.owner_thread = 0;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    entry = marks_.erase(entry);
    robust_list* const next =
        entry == marks_.end() ? &head_->list : reinterpret_cast<robust_list*>(*entry);
    if (entry == marks_.begin()) {
      head_->list.next = next;
    } else {
      (*std::prev(entry))->next = next;
    }
  }

  [[nodiscard]] std::uint32_t get_process_tag() const { return process_tag_; }

 private:
  ExitMarkList() {
    // The OOM killer can take private memory away before the kernel reads the list.
    void* const page = mmap(nullptr, sizeof(robust_list_head), PROT_READ | PROT_WRITE,
                            MAP_SHARED | MAP_ANONYMOUS | MAP_LOCKED, -1, 0);
    if (page == MAP_FAILED) {
      return;
    }
    head_ = static_cast<robust_list_head*>(page);
    *head_ = {{&head_->list}, offsetof(ExitMark, owner_thread), nullptr};
    std::promise<std::uint32_t> promise;
    std::future<std::uint32_t> thread_id = promise.get_future();
    std::thread(hold_list, head_, std::move(promise)).detach();
    thread_id_ = thread_id.get();
  }

  [[noreturn]] static void hold_list(robust_list_head* head,
                                     std::promise<std::uint32_t> thread_id) {
    sigset_t signals;
    sigfillset(&signals);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    pthread_setname_np(pthread_self(), "exit_marks");
    thread_id.set_value(syscall(SYS_set_robust_list, head, sizeof(*head)) == 0 ? gettid() : 0);
    while (true) {
      pause();
    }
  }

  const std::uint32_t process_tag_ = std::random_device()();
  robust_list_head* head_ = nullptr;
  std::uint32_t thread_id_ = 0;  // 0 if the kernel has no list.
  std::mutex mutex_;
  std::vector<ExitMark*> marks_;  // In the order of the list.
};

}  // namespace

void arm_exit_mark(ExitMark& mark) { ExitMarkList::get_instance().add_mark(mark); }

void disarm_exit_mark(ExitMark& mark) { ExitMarkList::get_instance().remove_mark(mark); }

bool is_armed_by_other_process(const ExitMark& mark) {
  return mark.owner_thread != 0 && (mark.owner_thread & FUTEX_OWNER_DIED) == 0 &&
         mark.owner_process != ExitMarkList::get_instance().get_process_tag();
}

}  // namespace tessdb
