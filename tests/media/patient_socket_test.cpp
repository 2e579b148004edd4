#include <gtest/gtest.h>
#include <poll.h>

#include "io/udp.h"

namespace framelock {
namespace {

Address address_of(const UdpSocket& socket) {
  sockaddr_storage address{};
  socklen_t size = sizeof address;
  getsockname(socket.fd(), reinterpret_cast<sockaddr*>(&address), &size);
  return from_sockaddr(address);
}

/// Waits for a packet, and gives its size.
std::size_t next_size(const UdpSocket& socket) {
  pollfd readable{socket.fd(), POLLIN, 0};
  poll(&readable, 1, 10'000);
  std::array<std::uint8_t, 100> packet{};
  return static_cast<std::size_t>(recv(socket.fd(), packet.data(), packet.size(), 0));
}

TEST(PatientSocket, GetsOnlyPatientPacketsAndThePortStaysTaken) {
  const Address any_port = Address::parse("127.0.0.1:1")->plus(-1);
  const UdpSocket urgent(any_port);
  const Address address = address_of(urgent);
  const UdpSocket patient = urgent.split_off_patient(address, {});
  EXPECT_ANY_THROW(UdpSocket{address});

  const UdpSocket sender(any_port);
  for (const Buffer& packet :
       {Buffer(30, 1), Buffer(31, 0), Buffer(kPatienceAt, 1), Buffer(32, 2), Buffer(33, 1)})
    ASSERT_TRUE(sender.send({kLan, address, packet, packet.size()}));
  for (const std::size_t size : {std::size_t{31}, kPatienceAt, std::size_t{32}})
    EXPECT_EQ(next_size(urgent), size);
  for (const std::size_t size : {30, 33}) EXPECT_EQ(next_size(patient), size);
}

}  // namespace
}  // namespace framelock
