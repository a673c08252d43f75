#include "common/cpu_affinity.h"

#include <sched.h>

namespace tessdb {

std::vector<int> list_allowed_cpus() {
  cpu_set_t cpu_set{};
  sched_getaffinity(0, sizeof cpu_set, &cpu_set);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &cpu_set)) {
      cpus.push_back(cpu);
    }
  }
  return cpus;
}

void set_allowed_cpus(std::span<const int> cpus) {
  if (cpus.empty()) {
    return;
  }
  cpu_set_t cpu_set{};
  for (const int cpu : cpus) {
    CPU_SET(cpu, &cpu_set);
  }
  sched_setaffinity(0, sizeof cpu_set, &cpu_set);
}

}  // namespace tessdb
