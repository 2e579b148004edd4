#include "io/quiet_socket.h"

#include <linux/filter.h>

#include "wire/quiet.h"

namespace framelock {

UdpSocket open_quiet_socket(const UdpSocket& first, const Address& bind, UdpOptions options) {
  // The first was bound with no sharing, so a second node on this port is still refused.
  const int on = 1;
  checked(setsockopt(first.fd(), SOL_SOCKET, SO_REUSEPORT, &on, sizeof on), "SO_REUSEPORT");
  options.joins_port = true;
  options.layer = nullptr;
  UdpSocket second(bind, options);
  // As is_quiet. It gives a socket's number, in the order of binding. A packet that is too short gives 0.
  std::array<sock_filter, 6> steps{{BPF_STMT(BPF_LD | BPF_B | BPF_ABS, 0),
                                    BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, kWireVersion, 0, 3),
                                    BPF_STMT(BPF_LD | BPF_B | BPF_ABS, kQuietByteAt),
                                    BPF_JUMP(BPF_JMP | BPF_JSET | BPF_K, kQuietMask, 0, 1),
                                    BPF_STMT(BPF_RET | BPF_K, 1), BPF_STMT(BPF_RET | BPF_K, 0)}};
  const sock_fprog program{steps.size(), steps.data()};
  checked(setsockopt(first.fd(), SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program),
          "SO_ATTACH_REUSEPORT_CBPF");
  return second;
}

}  // namespace framelock
