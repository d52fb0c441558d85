package dev.forkline.coordinator.peers;

import dev.forkline.coordinator.placement.Contact;
import dev.forkline.transport.Address;
import java.util.List;

/** The coordinators that this node's config names. */
public record Seeds(Mesh mesh, List<Address> addresses) {
  /** Whether a coordinator has answered at one of the addresses. */
  public boolean name(Contact coordinator) {
    return addresses.stream().anyMatch(address -> isAt(coordinator, address));
  }

  /** The addresses at which none of these coordinators has answered. */
  public List<String> notAmong(List<Contact> coordinators) {
    return addresses.stream()
        .filter(address -> coordinators.stream().noneMatch(other -> isAt(other, address)))
        .map(Address::toString)
        .toList();
  }

  private boolean isAt(Contact coordinator, Address address) {
    return coordinator.id().equals(mesh.answeringAt(address.toString()));
  }
}
